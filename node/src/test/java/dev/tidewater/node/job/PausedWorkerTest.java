package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.migration.MigrationRequest;
import dev.tidewater.node.migration.Migrator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The owner of a bridge of the first format seems to have stopped, and wakes while `migrate` runs.
@Tag("slow")
class PausedWorkerTest {
    private static final Partition IN = new Partition("in", 0);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @Test
    void itsWritesCountAsOldOnesOrNotAtAll(@TempDir Path dir) throws Exception {
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1)) {
            Config config =
                    MigrationTest.configOf(MigrationTest.jarOf(BridgeLimitsTest.SOURCE, dir.resolve("job")), brokers);
            try (Topics topics = Topics.open(config.kafka());
                    BlockingLog unfenced = new BlockingLog(topics);
                    KafkaLog paused = KafkaLog.open(config.kafka())) {
                new TopicSetup(topics).create(List.of(new Topic("in", 1, Topic.Use.SOURCE)), Durability.REPLICATED);
                MigrationTest.createIn(Formats.FIRST, config);
                wake(config, unfenced, paused);
            }
        }
    }

    private static void wake(Config config, BlockingLog unfenced, KafkaLog paused) {
        JobRecord job = new Cluster(config).job();
        Layout layout =
                new Layout(new OldJob(job, config, JobEnvironment.current(), null, paused).firstGraph(), job.spec());
        Stage bridge = layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.BRIDGE)
                .findAny()
                .orElseThrow();
        Partition home = layout.stages().stream()
                .filter(layout::hasSourceTime)
                .findAny()
                .orElseThrow()
                .partition(0);
        LaneId lane = new LaneId(bridge.index(), 0);
        LaneLedger empty = new LaneLedger(layout, lane);
        Appender ledger = paused.appender(layout.ledger(lane));
        Tenure tenure = new Tenure(1, new Writer(paused.producerId(), "old", 0), Tenure.AT_ONCE);
        LedgerCodec.append(ledger, new LedgerRecord.Term(1));
        LedgerCodec.append(ledger, new LedgerRecord.Assign(1, empty.all(), tenure, null));
        settle(paused, ledger);
        unfenced.append(IN, new byte[1]);

        assertThatThrownBy(() -> migrate(config, step -> {
                    if (step.startsWith("Shutting out")) {
                        unfenced.append(home, new byte[1]);
                    } else if (step.startsWith("Checking again")) {
                        throw new IllegalStateException("killed");
                    }
                }))
                .hasMessage("killed");
        unfenced.append(home, new byte[1]);
        Checkpoint origin = empty.origin();
        LedgerCodec.append(
                ledger,
                new LedgerRecord.Published(
                        new Checkpoint(
                                new CheckpointId(paused.producerId(), 1),
                                1,
                                origin.timeMs(),
                                origin.sinkOffsets(),
                                origin.versions()),
                        List.of(new LedgerRecord.Part(empty.all(), 1, origin.id()))));
        settle(paused, ledger);
        Migration migration = migrate(config, _ -> {});

        assertThat(migration.end(home)).as("the copy before the first fence").isEqualTo(1);
        assertThat(migration.cutover(IN).copyFrom())
                .as("the checkpoint behind it")
                .isZero();
        Appender rejects = paused.appender(bridge.sinks(0).get(Stage.REJECTS));
        rejects.append(new Slice(), Slice.of(new byte[1]));
        settle(paused, rejects);
        assertThat(rejects.acknowledged()).isZero();
    }

    private static void settle(KafkaLog log, Appender appender) {
        log.await(
                "the appends", PATIENCE, () -> log.failure() != null || appender.acknowledged() == appender.appended());
    }

    private static Migration migrate(Config config, Consumer<String> progress) {
        var request = new MigrationRequest(false, null, Set.of("bridge:in"), false, false, JobEnvironment::current);
        return Migrator.run(config, request, progress).spec().migrationOrNone();
    }
}
