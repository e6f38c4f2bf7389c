/// The connections between writers and coordinators: length-prefixed JSON over TCP or TLS.
@NullMarked
package dev.tidewater.node.link;

import org.jspecify.annotations.NullMarked;
