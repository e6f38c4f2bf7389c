/// How far a bridge has copied and what it has missed, as ledgers and job records store it.
@NullMarked
package dev.tidewater.core.progress;

import org.jspecify.annotations.NullMarked;
