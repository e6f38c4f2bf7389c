package dev.tidewater.sim.log;

import static dev.tidewater.sim.world.Scheduler.MS;

import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Network;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The log's servers.
public final class Brokers {
    /// What the topics say of their settings, where that is not the default. It changes nothing that is removed.
    public final Map<String, Cleanup> cleanups = new HashMap<>();

    /// Kafka keeps a fence for a day. This is only just long enough for the leader not to keep fences alive.
    public static final FenceMemory USUAL_MEMORY = new FenceMemory(80_000, 10_000);

    /// Hears of each answer to a reader that does not wait for transactions, as scans and fences do not.
    public interface ScanWatcher {
        void onFetched(long client, Partition partition, long bytes);
    }

    private final Scheduler scheduler;
    private final Network network;
    private final Dice dice;
    private final int batchRecords;
    private final Map<Partition, SimPartition> partitions = new LinkedHashMap<>();
    /// By producer id.
    private final List<SimLog> clients = new ArrayList<>();

    /// By topic, how many partitions clients are still told of.
    private final Map<String, Integer> staleCounts = new HashMap<>();

    private final Map<String, Integer> counts = new HashMap<>();
    private final Map<String, Long> fetchedBytes = new HashMap<>();
    private @Nullable Trios trios;
    private ScanWatcher scans = (_, _, _) -> {};
    private double staleShare;
    private FenceMemory memory = USUAL_MEMORY;
    private FenceMemory toldMemory = USUAL_MEMORY;

    /// No append or fetch carries more than `batchRecords`.
    public Brokers(Scheduler scheduler, Network network, Dice dice, int batchRecords) {
        this.scheduler = scheduler;
        this.network = network;
        this.dice = dice;
        this.batchRecords = batchRecords;
    }

    public SimPartition partition(Partition name) {
        return partitions.computeIfAbsent(name, _ -> {
            counts.merge(name.topic(), 1, Integer::sum);
            return new SimPartition(name, scheduler, () -> memory.keptMs() * MS);
        });
    }

    public List<SimPartition> partitions() {
        return List.copyOf(partitions.values());
    }

    public List<SimPartition> partitions(String topic) {
        return partitions.values().stream()
                .filter(each -> each.name().topic().equals(topic))
                .toList();
    }

    /// Gives a topic so many partitions. Clients hear of them only after a while.
    public void addPartitions(String topic, int count, long staleNs) {
        staleCounts.put(topic, partitions(topic).size());
        IntStream.range(0, count).forEach(index -> partition(new Partition(topic, index)));
        scheduler.after(staleNs, () -> staleCounts.remove(topic));
    }

    int describedPartitions(String topic) {
        return staleCounts.getOrDefault(topic, counts.getOrDefault(topic, 0));
    }

    /// A client for one thread, with a fresh producer id.
    public SimLog connect(Actor actor) {
        clients.add(new SimLog(this, clients.size(), actor, network, dice));
        return clients.getLast();
    }

    /// Puts the partitions on trios. Without those, each serves any request at once, and a fence is one round trip.
    public void setTrios(Trios given) {
        trios = given;
    }

    boolean hasTrios() {
        return trios != null;
    }

    /// Runs `served` when it is the turn of a request or an answer with so many bytes of records.
    void queue(SimPartition partition, long bytes, Runnable served) {
        if (trios == null) {
            served.run();
        } else {
            trios.queue(partition.name(), bytes, served);
        }
    }

    /// What all readers together have fetched of a topic.
    public long fetchedBytes(String topic) {
        return fetchedBytes.getOrDefault(topic, 0L);
    }

    void countFetched(Partition partition, long bytes) {
        fetchedBytes.merge(partition.topic(), bytes, Long::sum);
    }

    public void watchScans(ScanWatcher watcher) {
        scans = watcher;
    }

    ScanWatcher scans() {
        return scans;
    }

    /// Has a partition lose all from an offset on.
    public void goBack(SimPartition partition, long offset) {
        partition
                .goBackTo(offset)
                .forEach((producer, lost) ->
                        clients.get(Math.toIntExact(producer)).landmarks.tell(partition, lost));
    }

    /// Has this share of the questions about a partition's end answered by a leader that is out of date.
    public void setStaleShare(double share) {
        staleShare = share;
    }

    /// An end that a partition's leader may report when the true one is `end`.
    long reportedEnd(SimPartition partition, long end) {
        return dice.chance(staleShare) ? Math.max(Math.min(end, partition.oldEnd()), end - dice.scale(1, 200)) : end;
    }

    /// Changes their limits, and what they tell a client that asks.
    public void setMemory(FenceMemory actual, FenceMemory told) {
        memory = actual;
        toldMemory = told;
    }

    FenceMemory toldMemory() {
        return toldMemory;
    }

    long idleConnectionNs() {
        return memory.idleMs() * MS;
    }

    int batchRecords() {
        return batchRecords;
    }

    /// The true time, whatever a broker's clock shows.
    public long wallMs() {
        return scheduler.wallMs();
    }
}
