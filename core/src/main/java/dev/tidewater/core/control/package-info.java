/// Decides which bins should leave a hot or slow writer. It is given reports and the time, and does nothing itself.
@NullMarked
package dev.tidewater.core.control;

import org.jspecify.annotations.NullMarked;
