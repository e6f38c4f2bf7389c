/// What the tests of several modules share.
@NullMarked
package dev.tidewater.testing;

import org.jspecify.annotations.NullMarked;
