package dev.tidewater.node.coordinator;

import dev.tidewater.core.table.Sequencer;
import dev.tidewater.core.table.TableBoard;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Threads;
import dev.tidewater.node.Waits;
import dev.tidewater.state.io.SystemClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Drives the [Sequencer] on a thread and a log of its own, and replaces one that has failed.
final class SequencerLoop {
    private static final Logger LOG = LoggerFactory.getLogger(SequencerLoop.class);

    private SequencerLoop() {}

    /// Does nothing for a job without shared tables.
    static void start(Threads threads, Cluster cluster, TableBoard board, int summaryInterval) {
        if (!cluster.layout().tableLogs().isEmpty()) {
            threads.start("sequencer", () -> run(cluster, board, summaryInterval));
        }
    }

    private static void run(Cluster cluster, TableBoard board, int summaryInterval) {
        while (true) {
            try (KafkaLog log = Retries.untilKafkaAnswers(cluster.kafka(), KafkaLog::open)) {
                Sequencer sequencer = new Sequencer(cluster.layout(), board, log, new SystemClock(), summaryInterval);
                while (sequencer.failure() == null) {
                    Waits.heedInterrupt();
                    log.poll(sequencer.doWork() ? 0 : sequencer.idleNs());
                }
                LOG.warn("Starting afresh: {}", sequencer.failure());
            }
            Retries.pause();
        }
    }
}
