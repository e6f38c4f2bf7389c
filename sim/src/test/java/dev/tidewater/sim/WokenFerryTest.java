package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Actor;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A worker of 0.3.0 wakes after its job has got the fifth format and the higher size limit. Its ferry runs for a while
/// before it reads its ledger.
class WokenFerryTest {
    private static final LaneId BRIDGE = new LaneId(1, 0);
    private static final LaneId HOME = new LaneId(0, 0);
    private static final String PADDING = "x".repeat(1_000_000);

    @AutoClose
    private final Scene scene = Scene.bridged(Setup.standard(2, 1), Formats.THIRD, Migration.NONE);

    @BeforeEach
    void upgrade() {
        scene.pass(30);
    }

    @Test
    void aLargeRecordThatItReachesFirstCounts() {
        overtakeSuccessor(() -> {
            scene.send("key", "large" + PADDING);
            scene.send("key", "small");
        });
        assertAnswers("large 1", "small 2");
    }

    @Test
    void aLargeRecordThatHasCountedIsNotRejectedToo() {
        scene.send("key", "large" + PADDING);
        scene.pass(5);
        runOldFerry();
        assertAnswers("large 1");
    }

    @Test
    void neitherItsCopiesNorItsFrontiersTakeARecordsOwnTime() {
        overtakeSuccessor(() -> {
            scene.send("key", "later");
            scene.source.setProducersClock(ms -> ms - 100);
            scene.send("key", "earlier");
        });
        assertAnswers("earlier 1", "later 2");
    }

    private void overtakeSuccessor(Runnable input) {
        scene.cluster.workers().forEach(WorkerNode::kill);
        scene.pass(1);
        input.run();
        runOldFerry();
        scene.cluster.workers().forEach(WorkerNode::start);
        scene.pass(30);
    }

    /// Does what that release's ferry does: it copies the whole topic, each record at the latest time so far and with
    /// no key if it is large, moves time on, and records that.
    private void runOldFerry() {
        Layout layout = scene.world.layout();
        Signer signer = new Signer(layout.spec());
        Actor worker = scene.cluster.coordinators().getFirst().machine().newActor();
        Log log = scene.world.brokers().connect(worker);
        Appender home = log.appender(layout.stage(0).partition(0));
        worker.start(() -> 10 * MS);
        long timeMs = 0;
        for (Stored original : scene.source.records()) {
            Slice key = Slice.of(original.payload().key());
            Slice value = Slice.of(original.payload().value());
            Copies.shape(key, value, layout.stage(0), Topic.MAX_FORWARD_BYTES);
            timeMs = Math.max(timeMs, original.timestampMs());
            ByteWriter origin = new ByteWriter();
            new Origin(BRIDGE, original.offset(), timeMs).write(origin, signer, HOME, key, value);
            home.append(key, value, new Header(Origin.HEADER, Slice.of(origin.toArray())));
        }
        scene.pass(8);
        long nowMs = scene.world.scheduler().wallMs();
        new Control.Frontier(nowMs).appendTo(home, signer, HOME);
        Progress progress = new Progress(Map.of(0, scene.source.end()), nowMs, nowMs);
        LedgerCodec.append(log.appender(layout.ledger(BRIDGE)), new LedgerRecord.Bridged(progress, 0));
        scene.pass(1);
        assertThat(home.acknowledged()).isEqualTo(scene.source.end() + 1);
        worker.stop();
    }

    private void assertAnswers(String... expected) {
        assertThat(scene.output().stream().map(answer -> answer.replace(PADDING, "")))
                .isEqualTo(List.of(expected));
        assertThat(scene.world
                        .brokers()
                        .partition(new Partition("job.rejects", 0))
                        .records())
                .isEmpty();
    }
}
