/// How a job's successor in another layout follows its lanes and takes over its output. See `journal/resizing.md`.
@NullMarked
package dev.tidewater.core.resize;

import org.jspecify.annotations.NullMarked;
