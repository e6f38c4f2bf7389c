/// How `Codecs.json` keeps objects in state and between stages: field by field. Jobs do not use this package.
@NullMarked
package dev.tidewater.api.fields;

import org.jspecify.annotations.NullMarked;
