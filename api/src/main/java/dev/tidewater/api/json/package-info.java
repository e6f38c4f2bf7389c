/// The JSON that `Codecs.json` reads and writes. Jobs do not use this package.
@NullMarked
package dev.tidewater.api.json;

import org.jspecify.annotations.NullMarked;
