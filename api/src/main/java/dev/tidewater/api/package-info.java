/// What a job is written against. Start at [dev.tidewater.api.Job].
@NullMarked
package dev.tidewater.api;

import org.jspecify.annotations.NullMarked;
