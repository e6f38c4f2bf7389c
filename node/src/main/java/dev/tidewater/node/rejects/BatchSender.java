package dev.tidewater.node.rejects;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.rejects.RetryEntry.Batch;
import dev.tidewater.node.rejects.RetryEntry.Begun;
import dev.tidewater.node.rejects.RetryEntry.Part;
import dev.tidewater.node.rejects.RetryEntry.Place;
import dev.tidewater.node.rejects.RetryEntry.Settled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;

/// Appends inputs to their lanes exactly once, the way that an owner writes its output: it announces each batch, and a
/// later run fences it and looks for what has arrived. To the job they are a producer's records. Its calls block.
final class BatchSender implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    record Input(Place reject, Slice key, Slice value) {}

    private final Topics topics;
    private final BlockingLog reader;
    private final RetryLog retryLog;
    private final String job;
    private final String run = UUID.randomUUID().toString();
    private final KafkaLog log;
    private final Map<Partition, Appender> appenders = new HashMap<>();
    private boolean isOvertaken;

    /// @param topics with the job's way of fencing
    /// @param job its id
    BatchSender(Topics topics, BlockingLog reader, RetryLog retryLog, String job) {
        this.topics = topics;
        this.reader = reader;
        this.retryLog = retryLog;
        this.job = job;
        this.log = KafkaLog.open(topics.pinned());
    }

    /// Takes over from any earlier run. It comes first.
    void begin(Consumer<String> warn) {
        record(new Begun(job, run));
        retryLog.open()
                .ifPresent(batch -> record(new Settled(
                        job,
                        run,
                        batch.parts().stream()
                                .map(part -> countSent(batch, part, warn))
                                .toList())));
    }

    /// A lane has some first records of its part. If Kafka may have trimmed those, all count as sent.
    private int countSent(Batch batch, Part part, Consumer<String> warn) {
        Partition lane = part.lane();
        CompletableFuture<Long> fence = log.fence(lane, batch.producer());
        await("a fence in " + lane, fence::isDone);
        long start = topics.startOffsets(lane.topic()).get(lane.index());
        byte[] name = RejectRetry.HEADER.getBytes(UTF_8);
        String prefix = batch.name() + "/";
        int[] count = {0};
        reader.read(lane, Math.min(Math.max(start, part.from()), fence.join()), fence.join(), record -> {
            Slice header = record.header(name);
            String text = header == null || header.isNull() ? "" : new String(header.toArray(), UTF_8);
            if (text.startsWith(prefix)) {
                count[0] = Integer.parseInt(text.substring(prefix.length())) + 1;
            }
        });
        if (count[0] == 0 && start > part.from()) {
            warn.accept(("An earlier command was cut short, and %s no longer shows whether it had sent %d rejects, from"
                            + " offset %d of their partition %d on. They are not sent again.")
                    .formatted(
                            lane,
                            part.rejects().size(),
                            part.rejects().getFirst().offset(),
                            part.rejects().getFirst().partition()));
            return part.rejects().size();
        }
        return count[0];
    }

    /// Returns once the lanes have them, and the retry log knows that.
    void send(Map<Partition, List<Input>> inputs) {
        settle(append(announce(inputs), inputs));
    }

    Batch announce(Map<Partition, List<Input>> inputs) {
        List<Part> parts = new ArrayList<>();
        inputs.forEach((lane, its) -> parts.add(
                new Part(lane, reader.end(lane), its.stream().map(Input::reject).toList())));
        Batch batch = new Batch(job, run, UUID.randomUUID().toString(), log.producerId(), parts);
        record(batch);
        return batch;
    }

    Batch append(Batch batch, Map<Partition, List<Input>> inputs) {
        inputs.forEach((lane, its) -> {
            Appender appender = appenders.computeIfAbsent(lane, this::appenderOf);
            for (int i = 0; i < its.size(); i++) {
                Header mark = new Header(RejectRetry.HEADER, Slice.of((batch.name() + "/" + i).getBytes(UTF_8)));
                appender.append(its.get(i).key(), its.get(i).value(), mark);
            }
        });
        await(
                "an append of rejects",
                () -> appenders.values().stream().allMatch(appender -> appender.acknowledged() == appender.appended()));
        return batch;
    }

    private void settle(Batch batch) {
        record(new Settled(
                job,
                run,
                batch.parts().stream().map(part -> part.rejects().size()).toList()));
    }

    /// Brokers forget fences, so a run that has been paused asks the retry log before it sends.
    private Appender appenderOf(Partition lane) {
        Appender appender = log.appender(lane);
        appender.guard(() -> {
            isOvertaken |= !retryLog.isLast(run);
            return isOvertaken ? new CompletableFuture<>() : CompletableFuture.completedFuture(null);
        });
        return appender;
    }

    private void record(RetryEntry entry) {
        if (!retryLog.record(entry)) {
            throw overtaken();
        }
    }

    private void await(String what, BooleanSupplier isDone) {
        log.await(what, TIMEOUT, () -> isOvertaken || log.failure() != null || isDone.getAsBoolean());
        if (isOvertaken || log.failure() != null) {
            throw retryLog.isLast(run) ? new KafkaException(log.failure()) : overtaken();
        }
    }

    private static UserError overtaken() {
        return new UserError("Another `tidewater rejects retry` has taken over. No reject has been sent twice.");
    }

    @Override
    public void close() {
        log.close();
    }
}
