/// The configuration file.
@NullMarked
package dev.tidewater.node.config;

import org.jspecify.annotations.NullMarked;
