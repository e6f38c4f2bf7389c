package dev.tidewater.state.upkeep;

import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/// Looks after the store for a leader: it deletes what a lane no longer needs, and checks the rest. Both go by one
/// listing. It blocks on the store, and is for one thread.
public final class Sweeper {
    /// How fast all lanes together are read back, unless a pass would then take over a day.
    public static final long LEAST_BYTES_PER_SECOND = 4 << 20;

    private final CheckpointStore store;
    private final Clock clock;
    private final double laneBytesPerMs;
    private final SplittableRandom random;
    private final Map<LaneId, LaneCheck> checks = new HashMap<>();

    public Sweeper(CheckpointStore store, int lanes, Clock clock, long seed) {
        this.store = store;
        this.clock = clock;
        laneBytesPerMs = LEAST_BYTES_PER_SECOND / 1e3 / lanes;
        random = new SplittableRandom(seed);
    }

    /// Sweeps one lane. The files that `suspects` names are read whatever the rate allows.
    public StoreFindings sweep(LaneId lane, Retained retained, Collection<String> suspects) {
        LaneCheck check =
                checks.computeIfAbsent(lane, _ -> new LaneCheck(store, clock, laneBytesPerMs, random.nextLong()));
        check.doubt(suspects);
        String uncollected = null;
        String unchecked = null;
        try {
            LiveFiles live = new LiveFiles(store, lane, retained);
            uncollected = collect(live);
            check.check(live);
        } catch (IOException e) {
            unchecked = e.toString();
        }
        return check.findings(unchecked, uncollected);
    }

    /// Returns why the store refused, if it did.
    private @Nullable String collect(LiveFiles live) {
        try {
            if (live.damagedManifests.isEmpty()) {
                Collector.collect(store, live);
            }
            return null;
        } catch (IOException e) {
            return e.toString();
        }
    }
}
