/// Making a job's calls to outside services, and logging how they end. No result depends on anything here.
@NullMarked
package dev.tidewater.core.calls;

import org.jspecify.annotations.NullMarked;
