package dev.tidewater.core.calls;

import dev.tidewater.api.Codecs;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.internal.graph.CallMessage;
import java.util.stream.IntStream;

/// Appends to a call's answers, as any producer of a source would.
final class Replies {
    private static final long MOST_BACKLOG_BYTES = 8 << 20;

    private final Log log;
    private final String topic;
    private Appender[] appenders = {};

    Replies(Log log, String topic) {
        this.log = log;
        this.topic = topic;
    }

    /// Whether more calls may begin. Nothing is appended before that has been so. A source never gains partitions.
    boolean hasRoom() {
        if (appenders.length == 0) {
            appenders = IntStream.range(0, log.partitions(topic))
                    .mapToObj(index -> log.appender(new Partition(topic, index)))
                    .toArray(Appender[]::new);
        }
        long backlog = 0;
        for (Appender appender : appenders) {
            backlog += appender.backlogBytes();
        }
        return appenders.length > 0 && backlog < MOST_BACKLOG_BYTES;
    }

    void append(CallMessage reply) {
        byte[] key = reply.ticket().recordKey();
        appenders[KeyHash.partitionOf(KeyHash.of(key, 0, key.length), appenders.length)].append(
                Slice.of(key), Slice.of(Codecs.encode(CallMessage.CODEC, reply)));
    }

    /// Stands behind all that has been appended.
    AckBarrier barrier() {
        return new AckBarrier(appenders);
    }
}
