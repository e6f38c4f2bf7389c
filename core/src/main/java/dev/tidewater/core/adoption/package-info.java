/// Copying a job's staged output to a topic that it has adopted, exactly once and with no transaction.
@NullMarked
package dev.tidewater.core.adoption;

import org.jspecify.annotations.NullMarked;
