/// Queries 3, 5 and 8 of NEXMark, the benchmark of an auction site.
@NullMarked
package dev.tidewater.examples.nexmark;

import org.jspecify.annotations.NullMarked;
