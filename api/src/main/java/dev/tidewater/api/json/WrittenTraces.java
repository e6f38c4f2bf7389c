package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.tidewater.internal.guard.JobTraces;
import org.jspecify.annotations.Nullable;

/// Writes an exception's stack trace as the job's own code would get it. See [JobTraces].
final class WrittenTraces extends StdConverter<StackTraceElement[], StackTraceElement[]> {
    interface Traced {
        @JsonSerialize(converter = WrittenTraces.class)
        StackTraceElement[] getStackTrace();
    }

    static Module module() {
        return new SimpleModule("written traces").setMixInAnnotation(Throwable.class, Traced.class);
    }

    @Override
    public StackTraceElement @Nullable [] convert(StackTraceElement[] trace) {
        return JobTraces.ownOf(trace);
    }
}
