package dev.tidewater.node.rejects;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Json;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.node.rejects.RetryEntry.Batch;
import dev.tidewater.node.rejects.RetryEntry.Begun;
import dev.tidewater.node.rejects.RetryEntry.Place;
import dev.tidewater.node.rejects.RetryEntry.Settled;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/// Which of a job's rejects have been sent again. Only the entries of the run that began last count, so a run acts
/// on its own entry only after reading it back. At most one batch is open. Its calls block.
final class RetryLog {
    private final BlockingLog log;
    private final Partition partition;
    private final String job;
    private final Set<Place> sent = new HashSet<>();
    private String lastRun = "";
    private @Nullable Batch open;
    private long next;

    /// @param job its id
    RetryLog(BlockingLog log, String topic, String job) {
        this.log = log;
        this.partition = new Partition(topic, 0);
        this.job = job;
    }

    /// Appends an entry, and returns whether its run is still the last.
    boolean record(RetryEntry entry) {
        log.append(partition, Json.write(entry));
        return isLast(entry.run());
    }

    boolean isLast(String run) {
        catchUp();
        return lastRun.equals(run);
    }

    void catchUp() {
        long end = log.end(partition);
        log.read(partition, next, end, record -> {
            take(Json.read(record.value().toArray(), RetryEntry.class));
            next = record.offset() + 1;
        });
    }

    private void take(RetryEntry entry) {
        if (!entry.job().equals(job) || !(entry instanceof Begun || entry.run().equals(lastRun))) {
            return;
        }
        switch (entry) {
            case Begun begun -> lastRun = begun.run();
            case Batch batch -> open = batch;
            case Settled settled -> {
                for (int i = 0; open != null && i < open.parts().size(); i++) {
                    sent.addAll(open.parts()
                            .get(i)
                            .rejects()
                            .subList(0, settled.sent().get(i)));
                }
                open = null;
            }
        }
    }

    boolean hasSent(Place reject) {
        return sent.contains(reject);
    }

    /// The prints of the rejects that have been sent, and were made by a time.
    Set<Long> printsThrough(long stampMs) {
        return sent.stream()
                .filter(place -> place.stampMs() <= stampMs)
                .map(Place::print)
                .collect(Collectors.toSet());
    }

    Optional<Batch> open() {
        return Optional.ofNullable(open);
    }
}
