/// The checkpoint store: a directory or S3.
@NullMarked
package dev.tidewater.state.store;

import org.jspecify.annotations.NullMarked;
