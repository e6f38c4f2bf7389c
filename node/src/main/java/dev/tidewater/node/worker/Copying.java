package dev.tidewater.node.worker;

import dev.tidewater.core.adoption.SinkCopiers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Threads;
import dev.tidewater.node.Waits;
import dev.tidewater.state.io.SystemClock;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Drives a worker's [SinkCopiers], on a thread for each adopted topic, and replaces those that fail.
final class Copying {
    private static final Logger LOG = LoggerFactory.getLogger(Copying.class);
    private static final Duration LOOK = Duration.ofMillis(500);
    private static final Duration RELEASING = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(20);

    /// Each try leaves a fence's marker in all partitions of the adopted topic.
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

    private final Supplier<Cluster> cluster;
    private final Supplier<Set<Partition>> wanted;
    private final Threads threads = new Threads();

    /// The adopted topics of which it holds a staged partition.
    private final Set<String> busy = ConcurrentHashMap.newKeySet();

    private volatile boolean isReleasing;

    /// @param cluster as the layout that has the output sees it
    /// @param wanted the staged partitions that this worker should copy
    Copying(Supplier<Cluster> cluster, Supplier<Set<Partition>> wanted) {
        this.cluster = cluster;
        this.wanted = wanted;
    }

    /// Upgrades may add sinks.
    void start() {
        threads.start("copying", () -> {
            Set<String> started = new HashSet<>();
            while (true) {
                cluster.get().layout().adoptedSinks().stream()
                        .filter(sink -> started.add(sink.topic()))
                        .forEach(sink -> threads.start("copy-" + sink.topic(), () -> run(sink)));
                Waits.sleep(LOOK);
            }
        });
    }

    private void run(AdoptedSink sink) {
        String failure = null;
        Duration pause = POLL;
        while (true) {
            long startNs = System.nanoTime();
            failure = runUntilFailure(sink, failure);
            busy.remove(sink.topic());
            LOG.warn("Copying to {} starts afresh: {}", sink.topic(), failure);
            pause = System.nanoTime() - startNs > LONGEST_PAUSE.toNanos() ? POLL : pause.multipliedBy(2);
            pause = pause.compareTo(LONGEST_PAUSE) > 0 ? LONGEST_PAUSE : pause;
            Waits.sleep(pause);
        }
    }

    private @Nullable String runUntilFailure(AdoptedSink sink, @Nullable String lastFailure) {
        try (KafkaLog log = Retries.untilKafkaAnswers(cluster.get().kafka(), KafkaLog::open);
                SinkCopiers copiers = new SinkCopiers(log, sink, new SystemClock(), lastFailure)) {
            while (copiers.failure() == null) {
                boolean worked = copiers.doWork(isReleasing ? Set.of() : wanted.get());
                var _ = copiers.isIdle() ? busy.remove(sink.topic()) : busy.add(sink.topic());
                log.poll(worked ? 0 : SinkCopiers.IDLE_NS);
            }
            return copiers.failure();
        }
    }

    /// Records where copying ends, so that whoever goes on needs no fence and no scan. Giving up is safe.
    void release() {
        isReleasing = true;
        var _ = Waits.until(RELEASING, POLL, busy::isEmpty);
    }
}
