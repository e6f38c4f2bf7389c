package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// After a loss, a resized or restored job tells its own output from what its sinks held before.
@Tag("slow")
class InheritedSinksTest {
    enum Change {
        RESIZE,
        RESTORE
    }

    private record Echo(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var events = flow.source("in", Codecs.strings(), Codecs.strings());
            events.sink("out", Codecs.strings());
            events.sink("latest", value -> value, Codecs.strings()).compacted();
        }
    }

    private final Layout first =
            new Layout(Flow.graphOf(new Echo("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
    private final Scene scene = new Scene(Setup.standard(2, 1).withRealState(), first);
    private Cluster job = scene.cluster;

    @AfterEach
    void stop() {
        job.nodes().forEach(Node::kill);
        scene.close();
    }

    @ParameterizedTest
    @EnumSource
    void aCompactedKeyGetsItsValueBackAtOffsetsThatTheFormerOutputHad(Change change) throws IOException {
        SimPartition latest = loseAnInputAfterFormerOutput(change, "latest");

        assertThat(lastValuesIn(latest)).isEqualTo(Map.of("a", "former", "b", "own"));
    }

    @Test
    void aHoleInTheOutputFromBeforeAResizeIsReported() {
        loseTheFirstOfTwoAnswers(this::resize);
    }

    @Test
    void aRestoredJobPassesTheHolesThatItFindsAndReportsLaterOnes() throws IOException {
        SimPartition out = partitionOf("out");
        scene.pass(15);
        long from = out.end();
        List.of("a", "b", "c", "d").forEach(key -> send(key, "former"));
        Savepoint savepoint = stopAtSavepoint(() -> {});
        out.loseBetween(from, from + 1);
        restore(savepoint, 1);
        scene.pass(70);
        assertThat(leader().losses()).isEmpty();

        out.loseBetween(from + 2, from + 3);
        scene.pass(70);
        assertThat(leader().losses()).extracting(Loss::offset).containsExactly(from + 2);
    }

    @Test
    void aResizedJobPassesTheHolesThatWereAccepted() {
        loseTheFirstOfTwoAnswers(() -> {});
        scene.acceptLosses();
        resize();
        scene.pass(70);
        assertThat(leader().losses()).hasSize(1);
    }

    private void loseTheFirstOfTwoAnswers(Runnable before) {
        scene.pass(15);
        long from = partitionOf("out").end();
        send("a", "lost");
        send("b", "last");
        before.run();
        partitionOf("out").loseBetween(from, from + 1);
        scene.pass(70);
        assertThat(leader().losses()).as("the hole is reported").isNotEmpty();
    }

    @Test
    void compactedKeysGetTheirValuesBackWhenAResizeIsUndone() {
        List<String> keys = List.of("a", "b", "c", "d", "e", "f");
        scene.pass(15);
        keys.forEach(key -> scene.send(key, "former"));
        scene.pass(15);
        long end = scene.source.end();
        resize();
        keys.forEach(key -> scene.send(key, "lost"));
        send("new", "lost");
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(12);
        await(leader().acceptLosses(Recovery.GO_BACK)::isDone);
        scene.pass(12);
        scene.acceptLosses();

        assertThat(lastValuesIn(partitionOf("latest")))
                .hasSize(keys.size() + 1)
                .allSatisfy((key, value) -> assertThat(value).isEqualTo(key.equals("new") ? "deleted" : "former"));
    }

    private static Map<String, String> lastValuesIn(SimPartition latest) {

        Map<String, String> values = new HashMap<>();
        for (Stored record : latest.records()) {
            byte[] value = record.payload().value();
            values.put(
                    new String(requireNonNull(record.payload().key()), UTF_8),
                    value == null ? "deleted" : new String(value, UTF_8));
        }
        return values;
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerIsAbandonedAtOffsetsThatTheFormerOutputHad(Change change) throws IOException {
        SimPartition out = loseAnInputAfterFormerOutput(change, "out");

        Standing standing = new Standing(
                leader().outputCounts().stream()
                        .filter(count -> count.topic().equals("out"))
                        .toList(),
                scene.world.brokers());
        assertThat(out.records())
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8) + " "
                        + standing.of(out.name(), record.offset()))
                .containsExactly("former STANDS", "own STANDS", "lost ABANDONED");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredJobCountsARejectFromJustBeforeItsTime(boolean rejectsGoBack) throws IOException {
        Stored.Payload keyless = new Stored.Payload(null, new byte[1], Map.of());
        scene.pass(15);
        Savepoint savepoint = stopAtSavepoint(() -> scene.source.produce(keyless));
        SimPartition rejects = partitionOf("job.rejects");
        long inherited = rejects.end() - (rejectsGoBack ? 5 : 0);
        restore(savepoint, 2);
        scene.pass(15);
        if (rejectsGoBack) {
            lose(rejects, inherited);
        }
        loseAnInput();

        OutputCount count = leader().outputCounts().stream()
                .filter(each -> each.topic().equals("job.rejects") && each.partition() == 0 && each.count() > 0)
                .findAny()
                .orElseThrow();
        List<Stored> own = rejects.records().stream()
                .filter(record -> record.offset() >= inherited)
                .toList();
        assertThat(timeOf(own.getFirst())).isLessThan(savepoint.job().timeMs());
        assertThat(rejects.records())
                .filteredOn(record -> Standing.isInSeriesOf(count, record))
                .isEqualTo(own)
                .hasSize((int) count.count());
    }

    private static long timeOf(Stored record) {
        return OutputPosition.read(Slice.of(record.payload().headers().get(OutputPosition.HEADER)))
                .timeMs();
    }

    private SimPartition loseAnInputAfterFormerOutput(Change change, String topic) throws IOException {
        SimPartition sink = partitionOf(topic);
        scene.pass(15);
        send("a", "former");
        long end = sink.end();
        for (int i = 0; i < 5; i++) {
            send("b", "gone");
        }
        switch (change) {
            case RESIZE -> {
                resize();
                dropFormerLayout();
            }
            case RESTORE -> restore(stopAtSavepoint(() -> {}), 1);
        }
        scene.pass(15);
        lose(sink, end);
        send("b", "own");
        loseAnInput();
        return sink;
    }

    private void loseAnInput() {
        long end = scene.source.end();
        send("a", "lost");
        lose(scene.source, end);
    }

    private void lose(SimPartition partition, long end) {
        scene.world.brokers().goBack(partition, end);
        scene.pass(12);
        var accepted = leader().acceptLosses(Recovery.GO_BACK);
        await(accepted::isDone);
        var _ = accepted.join();
        scene.pass(20);
    }

    /// Otherwise a loss of its output would undo the resize.
    private void dropFormerLayout() {
        scene.close();
        scene.world
                .logbook()
                .putBack(scene.world.logbook().entries().stream()
                        .filter(Logbook.Stopped.class::isInstance)
                        .toList());
        job.coordinators().forEach(Node::kill);
        job.coordinators().forEach(Node::start);
    }

    private void resize() {
        Resizer resizer = new Resizer(job, _ -> {});
        job.leaders().getFirst().run(leader -> {
            var _ = leader.resizes().begin(new Sizes(1, 2, 1, 1));
        });
        await(() -> resizer.result().isPresent());
        job = resizer.result().orElseThrow();
    }

    private Savepoint stopAtSavepoint(Runnable eachMs) throws IOException {
        job.leaders().getFirst().run(leader -> {
            var _ = leader.savepoints().take("final", true, 0);
        });
        await(() -> {
            eachMs.run();
            return leader().savepoints().view().runs().stream()
                    .anyMatch(run -> run.state() == SavepointRun.State.WHOLE);
        });
        job.nodes().forEach(Node::kill);
        return Savepoint.open(job.archive().at("final"));
    }

    private void restore(Savepoint savepoint, int lanes) {
        Restoration start = new Restoration(
                "",
                savepoint.id(),
                savepoint.job().timeMs(),
                Restoration.FirstState.NONE,
                2,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Restoration.Inheritance.NONE);
        job = new Cluster(scene.world.restored(
                new Layout(first.graph(), new JobSpec(lanes, 2, 1, 1, "another", Map.of()).restoredBy(start)),
                savepoint,
                savepoint.succession(first.spec(), Set.of("in", "out", "latest", "job.rejects"))));
    }

    private void send(String key, String value) {
        scene.send(key, value);
        scene.pass(5);
    }

    private void await(BooleanSupplier isDone) {
        for (int ms = 0; !isDone.getAsBoolean(); ms++) {
            assertThat(ms)
                    .as(() -> leader().status().problems() + " in "
                            + leader().resizes().view())
                    .isLessThan(60_000);
            Archivist.doChores(job);
            scene.world.scheduler().runFor(Scheduler.MS);
        }
    }

    private SimPartition partitionOf(String topic) {
        return scene.world.brokers().partition(new Partition(topic, 0));
    }

    private Coordinator leader() {
        return requireNonNull(job.leader());
    }
}
