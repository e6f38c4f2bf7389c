package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.FenceSelfTest;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/// The topics that a job which has no record yet is about to take. Each creation states its own before it looks at
/// the others', so of two at once at least one sees the other. They are kept in the job's scratch topic.
record Intents(Topics kafka, BlockingLog log) {
    /// Far longer than a creation takes.
    private static final long VALID_MS = TimeUnit.MINUTES.toMillis(10);

    /// Begins the word that has the stating machine's time. No topic's name has it.
    private static final String AT = "@";

    /// Creates it if need be.
    static Partition scratchOf(Topics kafka, String job) {
        String scratch = FenceSelfTest.topic(job);
        new TopicSetup(kafka).create(List.of(new Topic(scratch, 1, Topic.Use.PULSE)), Durability.REPLICATED);
        return new Partition(scratch, 0);
    }

    /// Replaces what the job has stated before.
    void state(String job, List<String> topics) {
        String words = String.join(" ", topics) + " " + AT + new CommandClock(log.clockOffsetMs()).latestMs();
        log.append(scratchOf(kafka, job), words.getBytes(UTF_8));
    }

    /// A statement lapses only once it is old by the clocks of both machines and both brokers.
    Set<String> of(String job) {
        String scratch = FenceSelfTest.topic(job);
        Set<String> topics = new HashSet<>();
        long sinceMs = new CommandClock(log.clockOffsetMs()).earliestMs() - VALID_MS;
        log.read(
                new Partition(scratch, 0),
                kafka.startOffsets(scratch).getFirst(),
                log.end(new Partition(scratch, 0)),
                record -> {
                    if (record.value().isNull()) {
                        return;
                    }
                    String[] parts = new String(record.value().toArray(), UTF_8).split(" " + AT, -1);
                    long statedMs = parts.length == 2 && parts[1].matches("[0-9]{1,18}") ? Long.parseLong(parts[1]) : 0;
                    topics.clear();
                    if (Math.max(record.timestampMs(), statedMs) > sinceMs) {
                        topics.addAll(List.of(parts[0].split(" ", -1)));
                    }
                });
        return topics;
    }
}
