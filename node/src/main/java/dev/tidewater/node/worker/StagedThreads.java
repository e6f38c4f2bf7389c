package dev.tidewater.node.worker;

import dev.tidewater.core.adoption.SinkCopiers;
import dev.tidewater.core.adoption.StagedReaders;
import dev.tidewater.core.calls.Callers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.model.CallSite;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Threads;
import dev.tidewater.node.Waits;
import dev.tidewater.state.io.SystemClock;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Drives a worker's [StagedReaders], on a thread for each adopted topic and each call, and replaces those that fail.
final class StagedThreads {
    private static final Logger LOG = LoggerFactory.getLogger(StagedThreads.class);
    private static final Duration LOOK = Duration.ofMillis(500);
    private static final Duration RELEASING = Duration.ofSeconds(3);
    private static final Duration POLL = Duration.ofMillis(20);

    /// Each try at copying leaves a fence's marker in all partitions of the adopted topic.
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

    private interface Opener {
        StagedReaders open(KafkaLog log, @Nullable String lastFailure);
    }

    /// @param upkeep runs before each of the readers' steps
    private record Duty(String inWords, Opener opener, Runnable upkeep) {}

    private final Supplier<Cluster> cluster;
    private final Supplier<Map<Partition, Graph>> wanted;
    private final Threads threads = new Threads();

    /// The duties that are not idle.
    private final Set<String> busy = ConcurrentHashMap.newKeySet();

    private volatile boolean isReleasing;

    /// @param cluster as the layout that has the output sees it
    /// @param wanted the partitions that this worker should read, each with the version that is in force there
    StagedThreads(Supplier<Cluster> cluster, Supplier<Map<Partition, Graph>> wanted) {
        this.cluster = cluster;
        this.wanted = wanted;
    }

    /// Upgrades may add sinks and calls.
    void start() {
        threads.start("staged", () -> {
            Set<String> started = new HashSet<>();
            while (true) {
                Layout layout = cluster.get().layout();
                layout.adoptedSinks().stream()
                        .filter(sink -> started.add(sink.staged()))
                        .forEach(sink -> threads.start("copy-" + sink.topic(), () -> run(copying(sink))));
                layout.callSites().stream()
                        .filter(site -> started.add(site.names().requests()))
                        .forEach(site -> threads.start("calls-" + site.name(), () -> run(calling(site))));
                Waits.sleep(LOOK);
            }
        });
    }

    private static Duty copying(AdoptedSink sink) {
        return new Duty(
                "Copying to " + sink.topic(),
                (log, lastFailure) -> new SinkCopiers(log, sink, new SystemClock(), lastFailure),
                () -> {});
    }

    private Duty calling(CallSite site) {
        ClientThreads clients = new ClientThreads(site.name());
        Opener opener = (log, _) -> {
            clients.setWakeup(log::wakeup);
            return new Callers(log, site, partition -> wanted.get().get(partition), clients, new SystemClock());
        };
        return new Duty("The call " + site.name(), opener, clients::doWork);
    }

    private void run(Duty duty) {
        String failure = null;
        Duration pause = POLL;
        while (true) {
            long startNs = System.nanoTime();
            failure = runUntilFailure(duty, failure);
            busy.remove(duty.inWords());
            LOG.warn("{} starts afresh: {}", duty.inWords(), failure);
            pause = System.nanoTime() - startNs > LONGEST_PAUSE.toNanos() ? POLL : pause.multipliedBy(2);
            pause = pause.compareTo(LONGEST_PAUSE) > 0 ? LONGEST_PAUSE : pause;
            Waits.sleep(pause);
        }
    }

    private @Nullable String runUntilFailure(Duty duty, @Nullable String lastFailure) {
        try (KafkaLog log = Retries.untilKafkaAnswers(cluster.get().kafka(), KafkaLog::open);
                StagedReaders readers = duty.opener().open(log, lastFailure)) {
            while (readers.failure() == null) {
                duty.upkeep().run();
                boolean worked =
                        readers.doWork(isReleasing ? Set.of() : wanted.get().keySet());
                var _ = readers.isIdle() ? busy.remove(duty.inWords()) : busy.add(duty.inWords());
                log.poll(worked ? 0 : StagedReaders.IDLE_NS);
            }
            return readers.failure();
        }
    }

    /// Records where reading ends, so that whoever goes on needs no fence and no scan, and lets calls in flight
    /// end. Giving up is safe.
    void release() {
        isReleasing = true;
        var _ = Waits.until(RELEASING, POLL, busy::isEmpty);
    }
}
