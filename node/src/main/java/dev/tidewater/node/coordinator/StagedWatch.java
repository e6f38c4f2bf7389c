package dev.tidewater.node.coordinator;

import dev.tidewater.core.adoption.CopyState;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.job.AdoptedSinks;
import dev.tidewater.node.job.CallSites;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Follows the copying to adopted sinks, and the calls to services, while its coordinator leads. That is for `status`
/// and the metrics. It goes by the logs alone, so it also notices a partition that no worker reads.
final class StagedWatch implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(StagedWatch.class);
    private static final Duration INTERVAL = Duration.ofSeconds(2);
    private static final long ALARMING_MS = 10_000;

    /// How far one adopted topic is behind.
    ///
    /// @param records it includes those of the last second, which may have been copied already
    /// @param stalledMs how long a staged partition that has more has got no further
    /// @param problem in words for an operator
    record Backlog(
            String topic,
            long records,
            long stalledMs,
            @Nullable String problem) {}

    private final Cluster cluster;
    private final BooleanSupplier leads;
    private final Stalls stalls = new Stalls();
    private volatile List<Backlog> backlogs = List.of();
    private volatile List<CallBacklog> calls = List.of();

    StagedWatch(Cluster cluster, BooleanSupplier leads) {
        this.cluster = cluster;
        this.leads = leads;
    }

    @Override
    public void run() {
        while (!cluster.layout().progressLogs().isEmpty()) {
            Waits.until(Waits.FOREVER, INTERVAL, leads);
            try (Topics topics = Topics.open(cluster.kafka());
                    KafkaLog log = topics.openLog()) {
                for (; leads.getAsBoolean(); Waits.sleep(INTERVAL)) {
                    backlogs = cluster.layout().adoptedSinks().stream()
                            .map(sink ->
                                    backlogOf(sink, AdoptedSinks.statesOf(log, sink), topics.endOffsets(sink.staged())))
                            .toList();
                    calls = cluster.layout().callSites().stream()
                            .map(site -> CallBacklog.of(
                                    site,
                                    CallSites.progressOf(log, site),
                                    topics.endOffsets(site.names().requests()),
                                    stalls))
                            .toList();
                }
            } catch (KafkaException | LogGapException e) {
                LOG.warn("The adopted sinks and the calls are looked at later: {}", e.toString());
                Waits.sleep(INTERVAL);
            }
        }
    }

    private Backlog backlogOf(AdoptedSink sink, List<CopyState> states, List<Long> ends) {
        long records = 0;
        long longestMs = 0;
        String problem = null;
        for (int index = 0; index < states.size(); index++) {
            CopyState state = states.get(index);
            long left = Math.max(0, ends.get(index) - state.position().offset());
            long stalledMs =
                    stalls.stalledMs(sink.staged(index), state.position().offset(), left > 0);
            records += left;
            longestMs = Math.max(longestMs, stalledMs);
            if (state.consent() == CopyState.Consent.AWAITED) {
                problem = "output to %s waits: %s; to go on, give `tidewater accept-gap %1$s`"
                        .formatted(sink.topic(), state.trouble());
            } else if (problem == null && stalledMs >= ALARMING_MS) {
                problem = "output to %s has waited %d s in %s: %s"
                        .formatted(
                                sink.topic(),
                                stalledMs / 1000,
                                sink.staged(index),
                                Objects.requireNonNullElse(
                                        state.trouble(), "check that the topic exists, and that its brokers answer"));
            }
        }
        return new Backlog(sink.topic(), records, longestMs, problem);
    }

    List<CallBacklog> calls() {
        return calls;
    }

    List<Backlog> backlogs() {
        return backlogs;
    }

    List<String> problems() {
        return Stream.concat(
                        backlogs.stream().map(Backlog::problem).filter(Objects::nonNull),
                        calls.stream().flatMap(call -> call.problems().stream()))
                .toList();
    }

    /// Lets the copying to a topic go on, and returns what it waited at. That is nothing unless the topic is
    /// adopted.
    List<String> accept(String topic) {
        List<String> accepted = new ArrayList<>();
        for (AdoptedSink sink : cluster.layout().adoptedSinks()) {
            if (sink.topic().equals(topic)) {
                try (KafkaLog log = KafkaLog.open(cluster.kafka().withFencing(Fencing.MARKER))) {
                    List<CopyState> states = AdoptedSinks.statesOf(log, sink);
                    for (int index = 0; index < states.size(); index++) {
                        if (states.get(index).consent() == CopyState.Consent.AWAITED) {
                            AdoptedSinks.consent(log, sink.copyLog(index));
                            accepted.add(String.valueOf(states.get(index).trouble()));
                        }
                    }
                }
            }
        }
        return accepted.stream().distinct().toList();
    }
}
