package dev.tidewater.node.coordinator;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.TopicTrimmer;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.job.AdoptedSinks;
import dev.tidewater.node.job.CallSites;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.SharedTables;
import dev.tidewater.node.job.StoredAmendments;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The [Janitor]'s work in Kafka. A record of a lane, a ledger or a sink goes once it has passed its retention and
/// nothing needs it.
final class Trimming {
    private static final Logger LOG = LoggerFactory.getLogger(Trimming.class);

    /// These put a summary before the records that retention keeps, so that the history of that time stays whole. And
    /// however short retention is, a reader that is only a little behind loses nothing.
    private static final long SPARE_LEDGER_RECORDS = 2L * LedgerCursor.SUMMARY_INTERVAL;

    private final Cluster cluster;
    private final CoordinatorLoop loop;
    private final Topics topics;
    private final TopicTrimmer trimmer;
    private final Ageing ageing;
    private final StoredAmendments stored;

    Trimming(Cluster cluster, CoordinatorLoop loop, Topics topics, CheckpointStore store) {
        this.cluster = cluster;
        this.loop = loop;
        this.topics = topics;
        this.trimmer = new TopicTrimmer(topics);
        this.stored = new StoredAmendments(store);
        this.ageing = new Ageing(store, topics, cluster.layout().spec().format() < Formats.FIFTH);
    }

    /// @param spareBefore for the lanes that have just been swept, the first offset that their checkpoints need
    void trim(Map<LaneId, Long> spareBefore) {
        try {
            Map<Partition, Long> sinksFrom = loop.view(leader -> leader.needs().sinksFrom());
            if (sinksFrom.isEmpty()) {
                return; // A loss is open, or the ledgers have yet to be read.
            }
            Map<String, Duration> ofSinks = sinkRetentions();
            Map<String, Duration> retentions = new HashMap<>(ofSinks);
            topicsFor(Topic.Use.SOURCE, Topic.Use.EXCHANGE, Topic.Use.LEDGER, Topic.Use.TABLES)
                    .forEach(topic -> retentions.put(topic, cluster.config().get(Setting.INPUT_RETENTION)));
            Map<Partition, Long> expired = ageing.advance(retentions, () -> loop.view(Coordinator::round));
            attempt("input", () -> trimInput(spareBefore, expired));
            attempt("ledger records", () -> trimLedgers(expired));
            attempt("versions of shared tables", () -> trimTables(expired));
            attempt("output", () -> trimSinks(ofSinks.keySet(), withCopiers(sinksFrom), expired));
        } catch (IOException | RuntimeException e) {
            LOG.warn("Nothing is trimmed until the next round: {}", e.toString());
        }
    }

    private static void attempt(String what, Runnable trimming) {
        try {
            trimming.run();
        } catch (RuntimeException e) {
            LOG.warn("Old {} cannot be trimmed until the next round: {}", what, e.toString());
        }
    }

    /// It leaves out the sinks that are kept for ever.
    private Map<String, Duration> sinkRetentions() throws IOException {
        Map<String, Duration> retentions = new HashMap<>(stored.sinkRetentions(
                JobRecord.read(topics, cluster.job().name()).orElseThrow()));
        cluster.config()
                .find(Setting.SINK_RETENTION)
                .ifPresent(given -> topicsFor(Topic.Use.SINK).forEach(sink -> retentions.put(sink, given)));
        topicsFor(Topic.Use.SINK)
                .filter(cluster.layout()::isOwnSink)
                .forEach(topic -> retentions.put(topic, cluster.config().get(Setting.INPUT_RETENTION)));
        // A restore may have adopted what was the former job's own sink.
        cluster.layout().adoptedSinks().forEach(sink -> retentions.remove(sink.topic()));
        retentions.keySet().removeIf(cluster.layout().graph().wiring()::compacts);
        return retentions;
    }

    private Stream<String> topicsFor(Topic.Use... uses) {
        return cluster.layout().topics().stream()
                .filter(topic -> List.of(uses).contains(topic.use()))
                .map(Topic::name);
    }

    private void trimInput(Map<LaneId, Long> spareBefore, Map<Partition, Long> expired) {
        Map<Partition, Long> cuts = new HashMap<>();
        Map<Partition, Long> keptFromMs = new HashMap<>();
        spareBefore.forEach((lane, offset) -> {
            Stage stage = cluster.layout().stage(lane.stage());
            Partition partition = stage.partition(lane.index());
            if (stage.kind() != Stage.Kind.BRIDGE) {
                cuts.merge(partition, Math.min(offset, expired.getOrDefault(partition, 0L)), Math::min);
            }
            if (stage.kind() == Stage.Kind.EXCHANGE) {
                keptFromMs.put(partition, loop.view(leader -> leader.needs().keptFromMs(lane)));
            }
        });
        trimmer.firstFrom(keptFromMs).forEach((partition, offset) -> cuts.merge(partition, offset, Math::min));
        trimmer.trim(cuts);
    }

    private void trimTables(Map<Partition, Long> expired) {
        for (Partition tableLog : cluster.layout().tableLogs()) {
            long needed = new SharedTables(topics, cluster.layout())
                    .neededFrom(
                            loop.view(leader -> leader.needs().tablesFromMs()),
                            expired.getOrDefault(tableLog, 0L),
                            loop.view(leader -> leader.needs().setBacks()));
            trimmer.trim(Map.of(tableLog, needed));
        }
    }

    private void trimLedgers(Map<Partition, Long> expired) {
        Map<Partition, Long> cuts =
                new HashMap<>(loop.view(leader -> leader.needs().ledgersFrom()));
        cuts.replaceAll((ledger, offset) -> Math.min(offset, expired.getOrDefault(ledger, 0L)) - SPARE_LEDGER_RECORDS);
        Map<Partition, Long> starts = trimmer.trim(cuts);
        var _ = loop.view(leader -> {
            leader.needs().onLedgersTrimmed(starts);
            return starts;
        });
    }

    /// Staged output stays until it has been copied, and requests until their calls have ended.
    private Map<Partition, Long> withCopiers(Map<Partition, Long> needed) {
        Map<Partition, Long> all = new HashMap<>(needed);
        Stream.of(AdoptedSinks.neededFrom(topics, cluster.layout()), CallSites.neededFrom(topics, cluster.layout()))
                .forEach(own -> own.forEach((partition, offset) -> all.merge(partition, offset, Math::min)));
        return all;
    }

    /// A sink may have partitions that no lane writes to.
    private void trimSinks(Set<String> sinks, Map<Partition, Long> needed, Map<Partition, Long> expired) {
        Map<Partition, Long> cuts = new HashMap<>(expired);
        cuts.keySet().removeIf(partition -> !sinks.contains(partition.topic()));
        cuts.replaceAll((partition, offset) -> Math.min(offset, needed.getOrDefault(partition, offset)));
        trimmer.trim(cuts);
    }
}
