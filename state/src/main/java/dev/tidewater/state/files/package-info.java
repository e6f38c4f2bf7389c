/// A bin's runs, and the background jobs that write and merge them.
@NullMarked
package dev.tidewater.state.files;

import org.jspecify.annotations.NullMarked;
