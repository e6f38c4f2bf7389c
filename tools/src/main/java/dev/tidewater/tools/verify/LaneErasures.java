package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.savepoint.OwedErasures;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Tells which keys each version erases in a lane, beyond those of the versions that the lane has had.
final class LaneErasures {
    private final Layout layout;
    private final Map<LaneId, Integer> erasedThrough = new ConcurrentHashMap<>();
    private final Map<Erasure.Ref, Erasure> loaded = new ConcurrentHashMap<>();

    private volatile Function<Erasure.Ref, Erasure> stored = ref -> {
        throw new IllegalStateException("this check lacks the erasure of version " + ref.version());
    };

    LaneErasures(Layout layout) {
        this.layout = layout;
    }

    void readFrom(Function<Erasure.Ref, Erasure> store) {
        stored = store;
    }

    /// To be asked as the lane meets its versions. Null if it erases none.
    @Nullable
    Predicate<byte[]> keysOf(JobVersion version, LaneId lane) {
        int before = erasedThrough.getOrDefault(lane, Resizing.erasedBefore(layout.spec()));
        Erasure.Ref newest = version.erasure();
        if (newest == null || newest.version() <= before) {
            return null;
        }
        erasedThrough.put(lane, newest.version());
        OwedErasures owed = requireNonNull(
                OwedErasures.after(before, newest, layout, lane.stage(), ref -> loaded.computeIfAbsent(ref, stored)));
        return key -> owed.contains(Slice.of(key));
    }
}
