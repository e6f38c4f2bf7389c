package dev.tidewater.tools.bench;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.Topics;
import dev.tidewater.tools.Tasks;
import dev.tidewater.tools.verify.Ledgers;
import dev.tidewater.tools.verify.Verdict;
import dev.tidewater.tools.verify.Verifier;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Checks the outputs while the job runs, and deletes the first stage's records that neither the check nor any
/// checkpoint needs any more.
final class TrailingCheck implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(3);
    /// The load's consumers may still be reading these.
    private static final Duration KEPT = Duration.ofSeconds(30);

    private final Verifier verifier;
    private final Ledgers ledgers;
    private final Tasks<Verdict> following = new Tasks<>("follow", 1);
    private final Tasks<Boolean> trimming = new Tasks<>("trim", 1);
    private volatile boolean stopped;

    TrailingCheck(Verifier verifier, Ledgers ledgers, KafkaConfig kafka) {
        this.verifier = verifier;
        this.ledgers = ledgers;
        following.start(verifier::follow);
        trimming.start(() -> {
            try (Topics topics = Topics.open(kafka)) {
                for (; !stopped; Thread.sleep(INTERVAL)) {
                    topics.trim(needed(), KEPT);
                }
            }
            return true;
        });
    }

    private Map<Partition, Long> needed() {
        Map<Partition, Long> needed = new HashMap<>(verifier.progress());
        Stage stage = ledgers.layout().stage(0);
        for (int lane = 0; lane < stage.lanes(); lane++) {
            List<Partition> sinks = stage.sinks(lane);
            for (var group : ledgers.history(new LaneId(0, lane)).ledger().groups()) {
                for (Checkpoint kept : group.status().kept()) {
                    lower(needed, stage.partition(lane), kept.offset());
                    for (int sink = 0; sink < sinks.size(); sink++) {
                        lower(needed, sinks.get(sink), kept.sinkOffsets().get(sink));
                    }
                }
            }
        }
        return needed;
    }

    private static void lower(Map<Partition, Long> needed, Partition partition, long offset) {
        needed.computeIfPresent(partition, (_, checked) -> Math.min(checked, offset));
    }

    Verdict finish() throws InterruptedException {
        verifier.endHere();
        Verdict verdict = following.join().getFirst();
        stopped = true;
        trimming.join();
        return verdict;
    }

    @Override
    public void close() {
        following.close();
        trimming.close();
    }
}
