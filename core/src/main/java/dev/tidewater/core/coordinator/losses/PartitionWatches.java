package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/// A [PartitionWatch] for each of the job's partitions.
final class PartitionWatches {
    private final Log log;
    private final Consumer<Sighting> onLoss;
    private final Map<Partition, PartitionWatch> all = new HashMap<>();
    private final Set<PartitionWatch> busy = new LinkedHashSet<>();

    PartitionWatches(Log log, Consumer<Sighting> onLoss) {
        this.log = log;
        this.onLoss = onLoss;
    }

    PartitionWatch of(Partition partition) {
        return all.computeIfAbsent(partition, _ -> new PartitionWatch(log, partition, onLoss));
    }

    /// Asks for a round on each partition that begins from now on. The result tells whether all have ended.
    BooleanSupplier ask(Collection<Partition> partitions) {
        List<PartitionWatch> asked = partitions.stream().map(this::of).toList();
        List<BooleanSupplier> rounds = asked.stream().map(PartitionWatch::ask).toList();
        busy.addAll(asked);
        return () -> rounds.stream().allMatch(BooleanSupplier::getAsBoolean);
    }

    boolean haveLooked(Collection<Partition> partitions) {
        return partitions.stream().map(this::of).allMatch(PartitionWatch::hasLooked);
    }

    List<Sighting> held(Collection<Partition> partitions) {
        return partitions.stream().flatMap(each -> of(each).held().stream()).toList();
    }

    void advance() {
        busy.removeIf(watch -> !watch.advance());
    }
}
