/// What writers and coordinators tell each other. Any message may be lost or late: none of them grants a right.
@NullMarked
package dev.tidewater.core.message;

import org.jspecify.annotations.NullMarked;
