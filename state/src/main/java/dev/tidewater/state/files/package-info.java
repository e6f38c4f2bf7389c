/// A bin's runs, and the background jobs that write, merge, copy and upload them.
@NullMarked
package dev.tidewater.state.files;

import org.jspecify.annotations.NullMarked;
