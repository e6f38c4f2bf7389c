package dev.tidewater.node.rejects;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.input.RejectSorter;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.kafka.WriteOnceRecord;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.rejects.BatchSender.Input;
import dev.tidewater.node.rejects.RetryEntry.Place;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// One run of `tidewater rejects retry`. It goes through the rejects that are there when it starts.
public final class RejectRetry {
    /// Marks what it sends, with the name of the record's batch, a slash, and its place in its part.
    public static final String HEADER = "tidewater.retry";

    /// A batch's announcement takes about 45 bytes for each record.
    private static final int MOST_RECORDS = 10_000;

    private static final long MOST_BYTES = 16 << 20;
    private static final byte[] REASON = OutputPosition.REASON_HEADER.getBytes(UTF_8);

    /// Which rejects to take.
    ///
    /// @param input the topic of their source or bridge, or null for any
    /// @param reason a part of their reason
    /// @param sinceMs when they were rejected, at the earliest
    public record Choice(@Nullable String input, String reason, long sinceMs) {}

    /// What has become of the chosen rejects.
    ///
    /// @param sent by input
    /// @param earlier how many an earlier command has sent
    /// @param left by why they cannot be sent
    public record Outcome(Map<String, Long> sent, long earlier, Map<String, Long> left) {}

    private final Cluster cluster;
    private final Choice choice;
    private final Topics topics;
    private final BlockingLog log;
    private final RetryLog retryLog;
    private final RejectSorter sorter;
    private final Map<String, Long> sent = new TreeMap<>();
    private final Map<String, Long> left = new TreeMap<>();
    private long earlier;

    private final Map<Partition, List<Input>> batch = new LinkedHashMap<>();
    private int batchRecords;
    private long batchBytes;

    private RejectRetry(Cluster cluster, Choice choice, Topics topics, BlockingLog log) {
        this.cluster = cluster;
        this.choice = choice;
        this.topics = topics;
        this.log = log;
        JobRecord job = cluster.job();
        retryLog = new RetryLog(log, topicOf(job.name()), job.id());
        StatusView status = cluster.operator().status();
        JobVersion newest = JobVersion.newestOf(status.upgrades().versions());
        Layout layout = cluster.layout().of(newest, cluster.versions().graph(newest));
        long lossMs = cluster.operator().losses().stream()
                .mapToLong(loss -> loss.acceptedMs() == null ? 0 : loss.acceptedMs())
                .max()
                .orElse(0);
        sorter = new RejectSorter(layout, job.firstIncarnation(), lossMs, status.formerLanes());
    }

    /// Where the runs note what they send.
    public static String topicOf(String job) {
        return job + ".retries";
    }

    /// Sends the chosen rejects, or with `isDry` only counts them.
    public static Outcome run(Cluster cluster, Choice choice, boolean isDry, Consumer<String> warn) {
        String topic = topicOf(cluster.job().name());
        if (cluster.job().topics().containsKey(topic)
                || cluster.layout().existingTopics().contains(topic)) {
            throw new UserError("The job uses the topic %s itself, which this command needs.".formatted(topic));
        }
        if (choice.input() != null && !isInput(cluster.layout(), choice.input())) {
            throw new UserError("The job has no source or bridge of '%s'.".formatted(choice.input()));
        }
        try (Topics topics = Topics.open(cluster.kafka());
                BlockingLog log = new BlockingLog(topics)) {
            RejectRetry retry = new RejectRetry(cluster, choice, topics, log);
            return isDry ? retry.count(topic) : retry.send(topic, warn);
        }
    }

    private static boolean isInput(Layout layout, String topic) {
        return layout.stages().stream().anyMatch(stage -> stage.topic().equals(topic));
    }

    private Outcome count(String topic) {
        if (topics.exists(topic)) {
            retryLog.catchUp();
        }
        return goThrough(_ -> {});
    }

    private Outcome send(String topic, Consumer<String> warn) {
        demandSteady("Nothing has been sent.");
        new WriteOnceRecord(topics, topic).createTopic();
        try (BatchSender sender =
                new BatchSender(topics, log, retryLog, cluster.job().id())) {
            sender.begin(warn);
            return goThrough(inputs -> {
                sender.send(inputs);
                demandSteady(
                        "If the job is restored from a final savepoint of this moment, it may miss up to %d of a bridge's rejects that were just sent."
                                .formatted(batchRecords));
            });
        }
    }

    /// Each of these replaces a bridge's copies or changes their lanes, and would leave a record there behind.
    private void demandSteady(String consequence) {
        StatusView status = cluster.operator().status();
        SavepointsView savepoints = status.savepoints();
        JobRecord job = JobRecord.read(topics, cluster.job().name()).orElse(cluster.job());
        String why = null;
        if (savepoints.stoppedMs() != 0
                || savepoints.runs().stream()
                        .anyMatch(run -> run.stops() && !run.state().isOver())
                || !job.id().equals(cluster.job().id())) {
            why = "The job is stopping at a final savepoint. " + consequence;
        } else if (job.successor() != null || !job.suffix().equals(cluster.job().suffix())) {
            why = "The job is being resized. Give the command again afterwards.";
        } else if (cluster.operator().losses().stream().map(Loss::acceptedMs).anyMatch(ms -> ms == null)) {
            why = "The job waits for `tidewater accept-loss`.";
        }
        if (why != null) {
            throw new UserError(why);
        }
    }

    private Outcome goThrough(Consumer<Map<Partition, List<Input>>> sender) {
        String rejects = cluster.layout().graph().rejectsTopic();
        List<Long> ends = topics.endOffsets(rejects);
        List<Long> starts = topics.startOffsets(rejects);
        Set<Long> sentBeforeLoss = retryLog.printsThrough(sorter.lossMs());
        try (BlockingLog reader = new BlockingLog(topics)) {
            for (int index = 0; index < ends.size(); index++) {
                int partition = index;
                reader.read(new Partition(rejects, index), starts.get(index), ends.get(index), reject -> {
                    sort(partition, reject, sentBeforeLoss);
                    if (batchRecords >= MOST_RECORDS || batchBytes >= MOST_BYTES) {
                        flush(sender);
                    }
                });
            }
        }
        flush(sender);
        return new Outcome(sent, earlier, left);
    }

    /// @param sentBeforeLoss a bridge that copies their originals again may give them a later time
    private void sort(int partition, LogRecord reject, Set<Long> sentBeforeLoss) {
        OutputPosition position = OutputPosition.of(reject);
        Slice header = reject.header(REASON);
        String reason = header == null || header.isNull() ? "" : new String(header.toArray(), UTF_8);
        if (position == null || reject.timestampMs() < choice.sinceMs() || !reason.contains(choice.reason())) {
            return;
        }
        String input = sorter.inputOf(position);
        if (choice.input() != null && !choice.input().equals(input)) {
            return;
        }
        Place place = new Place(partition, reject.offset(), reject.timestampMs(), printOf(reject));
        String obstacle = sentBeforeLoss.contains(place.print())
                ? RejectSorter.BEFORE_LOSS
                : sorter.obstacleTo(reject, position, reason);
        if (retryLog.hasSent(place)) {
            earlier++;
        } else if (obstacle != null) {
            left.merge(obstacle, 1L, Long::sum);
        } else {
            sent.merge(String.valueOf(input), 1L, Long::sum);
            batch.computeIfAbsent(sorter.laneOf(reject, position), _ -> new ArrayList<>())
                    .add(new Input(
                            place,
                            Slice.of(reject.key().toArray()),
                            Slice.of(reject.value().toArray())));
            batchRecords++;
            batchBytes += reject.key().length() + reject.value().length();
        }
    }

    private static long printOf(LogRecord reject) {
        return hashOf(reject.key()) << Integer.SIZE | hashOf(reject.value());
    }

    private static long hashOf(Slice bytes) {
        return bytes.isNull() ? 0 : Integer.toUnsignedLong(KeyHash.of(bytes.array(), bytes.offset(), bytes.length()));
    }

    private void flush(Consumer<Map<Partition, List<Input>>> sender) {
        if (batchRecords > 0) {
            sender.accept(batch);
        }
        batch.clear();
        batchRecords = 0;
        batchBytes = 0;
    }
}
