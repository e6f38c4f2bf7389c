package dev.tidewater.sim.log;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// The groups of three brokers that hold the partitions. A trio serves the bytes of all its partitions in turn, and
/// has spells in which one of its machines is slow.
///
/// It has dice of its own, so a run without it draws what it always did.
public final class Trios {
    private static final long USUAL_BYTES_PER_SECOND = 40 << 20;

    /// So many hold the lanes and their sinks. One more holds the exchanges, and all else that has no lane.
    private static final int FOR_LANES = 2;

    /// What a request costs beside its records.
    private static final int REQUEST_BYTES = 200;

    private static final class Trio {
        long freeNs;
        long bytesPerSecond = USUAL_BYTES_PER_SECOND;

        /// The longest that a request waits for a slow replica, which holds up no other request.
        long longestStopNs;
    }

    private final Layout layout;
    private final Scheduler scheduler;
    private final Dice dice;
    private final List<Trio> trios =
            Stream.generate(Trio::new).limit(FOR_LANES + 1).toList();
    private final Map<Partition, Trio> homes = new HashMap<>();

    public Trios(Layout layout, Scheduler scheduler, Dice dice) {
        this.layout = layout;
        this.scheduler = scheduler;
        this.dice = dice;
    }

    private Trio homeOf(Partition partition) {
        boolean isShared = partition.equals(layout.clusterLedger())
                || partition.equals(layout.pulse())
                || partition.topic().contains(".exchange."); // Later layouts have their own.
        return isShared ? trios.getLast() : trios.get(partition.index() % FOR_LANES);
    }

    /// Has spells come and go for so long. Most of them strike the exchanges' trio, which every lane writes to.
    public void startSpells(long durationNs) {
        for (long atNs = dice.scale(100 * MS, SECOND); atNs < durationNs; atNs += dice.scale(100 * MS, 2 * SECOND)) {
            Trio trio = dice.chance(0.8) ? trios.getLast() : dice.pick(trios);
            long bytesPerSecond = dice.scale(100_000, USUAL_BYTES_PER_SECOND);
            long longestStopNs = dice.scale(20 * MS, SECOND);
            scheduler.after(atNs, () -> setPace(trio, bytesPerSecond, longestStopNs));
            atNs = Math.min(durationNs, atNs + dice.scale(200 * MS, 4 * SECOND));
            scheduler.after(atNs, () -> setPace(trio, USUAL_BYTES_PER_SECOND, 0));
        }
    }

    private void setPace(Trio trio, long bytesPerSecond, long longestStopNs) {
        scheduler.note(() -> "TRIO %d serves %d bytes a second, with stops of up to %d ms"
                .formatted(trios.indexOf(trio), bytesPerSecond, longestStopNs / MS));
        trio.bytesPerSecond = bytesPerSecond;
        trio.longestStopNs = longestStopNs;
    }

    /// Runs `served` once a partition's trio has handled so many bytes, after all that it was given before.
    void queue(Partition partition, long bytes, Runnable served) {
        Trio trio = homes.computeIfAbsent(partition, this::homeOf);
        long nowNs = scheduler.nowNs();
        trio.freeNs = Math.max(trio.freeNs, nowNs) + (REQUEST_BYTES + bytes) * SECOND / trio.bytesPerSecond;
        long stopNs = trio.longestStopNs == 0 ? 0 : dice.scale(MS, trio.longestStopNs);
        scheduler.after(trio.freeNs - nowNs + stopNs, served);
    }
}
