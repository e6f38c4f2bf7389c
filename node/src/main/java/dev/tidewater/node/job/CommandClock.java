package dev.tidewater.node.job;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;

/// The time for a command that has no leader to ask. It has two clocks to go by: its own machine's and a broker's.
public record CommandClock(long brokerAheadMs) {
    /// Has a broker stamp a record in the job's scratch topic.
    public static CommandClock ask(Topics kafka, String job) {
        try (BlockingLog log = new BlockingLog(kafka)) {
            log.append(Intents.scratchOf(kafka, job), null);
            return new CommandClock(log.clockOffsetMs());
        }
    }

    /// Has a log learn a broker's time in the same way.
    public static void teach(KafkaLog log, Topics kafka, String job) {
        BlockingLog.append(log, Intents.scratchOf(kafka, job), null);
    }

    /// A time that both clocks have reached.
    long earliestMs() {
        return System.currentTimeMillis() + Math.min(0, brokerAheadMs);
    }

    /// A time that neither has passed.
    long latestMs() {
        return System.currentTimeMillis() + Math.max(0, brokerAheadMs);
    }

    /// The broker's time.
    ///
    /// @throws UserError if this machine's clock contradicts it
    public long presentMs() {
        if (!AgreedClock.agree(brokerAheadMs, 0)) {
            throw new UserError("A broker's clock is %d s %s this machine's. Set the wrong one right, and try again."
                    .formatted(
                            Math.round(Math.abs(brokerAheadMs) / 1000.0), brokerAheadMs > 0 ? "ahead of" : "behind"));
        }
        return System.currentTimeMillis() + brokerAheadMs;
    }
}
