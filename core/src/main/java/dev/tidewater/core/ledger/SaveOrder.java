package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.model.Reuse;
import java.util.Map;

/// One attempt at a savepoint, as every lane is told of it.
///
/// @param id rises with each attempt
/// @param timeMs the savepoint has the effect of every input and timer before this logical time, and of no other
/// @param url where it goes
/// @param stops whether the bins stay at that time
/// @param reused by the topics of the inputs; empty before format 6
public record SaveOrder(
        long id,
        long timeMs,
        String url,
        boolean stops,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, Reuse> reused) {
    /// Begins the URL of a resize's savepoint, which lies in the job's own store.
    public static final String RESIZE = "resize:";

    public SaveOrder(long id, long timeMs, String url, boolean stops) {
        this(id, timeMs, url, stops, Map.of());
    }

    /// Whether it is for a successor that goes on in the very same lanes, and so needs all that the bins have read.
    public boolean resizes() {
        return url.startsWith(RESIZE);
    }

    /// Whether the bins only stop, and nothing is copied.
    public boolean pauses() {
        return stops && resizes();
    }
}
