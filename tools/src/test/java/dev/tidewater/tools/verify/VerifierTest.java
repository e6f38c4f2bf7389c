package dev.tidewater.tools.verify;

import static dev.tidewater.tools.verify.FinishedRun.CUT_MS;
import static dev.tidewater.tools.verify.FinishedRun.position;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.Output;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.Tasks;
import dev.tidewater.tools.verify.Finding.Kind;
import dev.tidewater.tools.verify.MemoryLogs.Entry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {Formats.THIRD, Formats.FOURTH})
@Tag("slow")
class VerifierTest {
    private static final Duration BRIEF = Duration.ofMillis(500);
    private static final long STOP_MS = FinishedRun.START_MS + 7_011;
    private static final Duration LONG = Duration.ofMinutes(1);

    private final FinishedRun run;

    @TempDir
    Path scratch;

    VerifierTest(int format) {
        run = new FinishedRun(format, 0);
    }

    private Verdict check() throws InterruptedException {
        try (Spool spool = new FileSpool(scratch)) {
            return new Verifier(run.layout, run.logs, spool, Shard.ALL, BRIEF).check();
        }
    }

    private Finding firstFinding() throws InterruptedException {
        Verdict verdict = check();
        assertThat(verdict.passed()).isFalse();
        assertThat(verdict.report()).contains("FAILED");
        return verdict.findings().getFirst();
    }

    private List<Entry> sink(String name) {
        return run.logs.entries(new Partition("fleet." + name, 0));
    }

    /// The offsets of one bin's records.
    private static List<Integer> offsets(List<Entry> sink, int bin) {
        return IntStream.range(0, sink.size())
                .filter(i -> position(sink.get(i)).bin() == bin)
                .boxed()
                .toList();
    }

    private static void relabel(List<Entry> sink, int offset, int generation, long ordinal) {
        Entry old = sink.get(offset);
        OutputPosition at = position(old);
        sink.set(
                offset,
                new Entry(
                        old.timeMs(),
                        old.key(),
                        old.value(),
                        FinishedRun.header(new OutputPosition(
                                at.stage(), at.bin(), generation, ordinal, at.timeMs(), at.digest()))));
    }

    /// Leaves the output from before `sentToMs`, and no copy that came much later. The producers go on.
    private Verdict checkStopped(long sentToMs) throws InterruptedException {
        for (LaneId lane : run.layout.lanes()) {
            Stage stage = run.layout.stage(lane.stage());
            stage.sinks(lane.index())
                    .forEach(sink -> run.logs.entries(sink).removeIf(each -> each.timeMs() >= sentToMs));
            run.logs
                    .entries(stage.partition(lane.index()))
                    .removeIf(each -> each.headers().containsKey(Origin.HEADER) && each.timeMs() > sentToMs + 20);
        }
        try (Spool spool = new FileSpool(scratch)) {
            return new Verifier(run.layout, run.logs, spool, Shard.ALL, BRIEF)
                    .stoppingAt(STOP_MS)
                    .check();
        }
    }

    @Test
    void aJobOwesNoOutputOrCopyAfterItsFinalSavepoint() throws InterruptedException {
        assertThat(checkStopped(STOP_MS).findings()).isEmpty();
    }

    @Test
    void aStoppedJobOwesAllEarlierOutput() throws InterruptedException {
        assertThat(checkStopped(STOP_MS - 1).findings())
                .extracting(Finding::kind)
                .containsOnly(Kind.LOST);
    }

    @Test
    void outputFromAfterAFinalSavepointIsSurplus() throws InterruptedException {
        assertThat(checkStopped(STOP_MS + 2).findings())
                .extracting(Finding::kind)
                .containsOnly(Kind.SURPLUS);
    }

    @Test
    void passesAFaultlessRunAndCountsEveryOutput() throws InterruptedException {
        Verdict verdict = check();

        assertThat(verdict.findings()).isEmpty();
        assertThat(verdict.inputs()).isEqualTo(10_000);
        assertThat(verdict.outputs())
                .hasSize(5)
                .allSatisfy((topic, count) -> assertThat(count)
                        .isPositive()
                        .isEqualTo(run.logs.entries(new Partition(topic, 0)).size()
                                + run.logs.entries(new Partition(topic, 1)).size()));
        assertThat(verdict.forwards()).isGreaterThan(300);
        assertThat(List.of(verdict.tenures(), verdict.handoffs(), verdict.fellBack()))
                .containsExactly(13L, 1L, 0L);
    }

    @Test
    void passesWithATrimmedLedgerAndSaysWhatItCouldNotCheck() throws InterruptedException {
        run.trimLedger();

        Verdict verdict = check();

        assertThat(verdict.findings()).isEmpty();
        assertThat(verdict.tenures()).isEqualTo(12);
        assertThat(verdict.report()).contains("1 ledgers are trimmed").endsWith("as far back as the ledgers reach");
    }

    @Test
    void aTrimmedLedgerDoesNotExcuseAGenerationThatItNeverAssigned() throws InterruptedException {
        run.trimLedger();
        List<Entry> sink = sink("scores");
        int last = offsets(sink, 1).getLast();
        relabel(sink, last, 3, position(sink.get(last)).ordinal());

        assertThat(firstFinding().detail()).endsWith("the ledger starts no such tenure for this bin");
    }

    @ParameterizedTest
    @ValueSource(strings = {"scores", "vehicle-windows", "rejects", "alerts", "fleet-windows"})
    void namesALostOutput(String name) throws InterruptedException {
        List<Entry> sink = sink(name);
        OutputPosition lost = position(sink.remove(2));

        Finding finding = firstFinding();

        assertThat(finding.kind()).isEqualTo(Kind.LOST);
        assertThat(finding.toString()).contains("fleet." + name + "-0, bin " + lost.bin(), "#" + lost.ordinal());
    }

    @Test
    void namesALossThatTheHeadersHide() throws InterruptedException {
        List<Entry> sink = sink("scores");
        sink.remove((int) offsets(sink, 0).get(7));
        List<Integer> rest = offsets(sink, 0);
        IntStream.range(0, rest.size()).forEach(ordinal -> relabel(sink, rest.get(ordinal), 1, ordinal));

        assertThat(firstFinding().kind()).isEqualTo(Kind.LOST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"scores", "fleet-windows"})
    void namesALastOutputThatNeverComes(String name) throws InterruptedException {
        sink(name).removeLast();

        assertThat(firstFinding().toString()).startsWith("lost").endsWith("never came");
    }

    @ParameterizedTest
    @ValueSource(strings = {"scores", "alerts"})
    void namesADoubledOutput(String name) throws InterruptedException {
        sink(name).add(3, sink(name).get(2));

        assertThat(firstFinding().kind()).isEqualTo(Kind.DOUBLED);
        assertThat(firstFinding().detail()).endsWith("at offset 3");
    }

    @Test
    void namesADoubledLastOutputWithANewOrdinal() throws InterruptedException {
        List<Entry> sink = sink("scores");
        OutputPosition last = position(sink.getLast());
        sink.add(sink.getLast());
        relabel(sink, sink.size() - 1, last.generation(), last.ordinal() + 1);

        assertThat(firstFinding().kind()).isEqualTo(Kind.DOUBLED);
    }

    @Test
    void namesReorderedOutputs() throws InterruptedException {
        List<Integer> offsets = offsets(sink("scores"), 0);
        Collections.swap(sink("scores"), offsets.get(10), offsets.get(12));

        assertThat(firstFinding().kind()).isEqualTo(Kind.REORDERED);
    }

    @Test
    void namesAnAlteredOutput() throws InterruptedException {
        sink("scores").get(20).value()[1] ^= 1;

        assertThat(firstFinding().kind()).isEqualTo(Kind.ALTERED);
    }

    @Test
    void namesARecordThatNoBinWrote() throws InterruptedException {
        sink("scores").add(new Entry(0, new byte[] {27}, null, Map.of()));

        assertThat(firstFinding().toString()).startsWith("surplus").contains("0x1b");
    }

    @Test
    void namesAGapInTheOrdinals() throws InterruptedException {
        relabel(sink("scores"), offsets(sink("scores"), 0).get(5), 1, 6);

        assertThat(firstFinding().kind()).isEqualTo(Kind.MISNUMBERED);
    }

    /// The records are all right: only the owners are wrong.
    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 5})
    void namesTwoOwners(int fromCut) throws InterruptedException {
        List<Entry> sink = sink("scores");
        List<Integer> offsets = offsets(sink, 1);
        int cut = (int) offsets.stream()
                .filter(i -> position(sink.get(i)).generation() == 1)
                .count();
        relabel(sink, offsets.get(cut + fromCut), fromCut < 0 ? 2 : 1, (long) cut + fromCut);

        assertThat(check().findings()).extracting(Finding::kind).containsExactly(Kind.TWO_OWNERS);
    }

    @Test
    void namesAWriterThatTheLedgerNeverStarted() throws InterruptedException {
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();

        assertThat(firstFinding().toString()).startsWith("two owners").contains("no such tenure");
    }

    @Test
    void namesAnOutputWhoseTimeIsOutsideItsTenure() throws InterruptedException {
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();
        run.release(0, CUT_MS - 1000);

        assertThat(firstFinding().toString()).startsWith("two owners").contains("its tenure ends");
    }

    @Test
    void letsASuccessorFillInEarlierTimesAfterATakeoverOnly() throws InterruptedException {
        List<Entry> ledger = run.logs.entries(run.layout.ledger(FinishedRun.MOVED));
        ledger.removeLast();
        run.release(0, CUT_MS + 1000);
        assertThat(firstFinding().toString()).startsWith("two owners").contains("its tenure starts");

        ledger.removeLast();
        run.fence(CUT_MS + 1000);
        assertThat(check().findings()).isEmpty();
    }

    @Test
    void namesAFencedWriterThatWroteOn() throws InterruptedException {
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();
        run.fence(CUT_MS - 1000);

        assertThat(firstFinding().toString()).startsWith("two owners").contains("its tenure ends at time");
    }

    @Test
    void namesAFencedWritersOutputThatNeitherTheScanNorACheckpointCovers() throws InterruptedException {
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();
        run.fenceWithAScanThatFindsNothing(CUT_MS, false);

        assertThat(firstFinding().toString()).startsWith("two owners").contains("its tenure ends before #0");
    }

    @Test
    void letsAScanLeaveOutWhatACheckpointCovers() throws InterruptedException {
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();
        run.checkpoint(CUT_MS);
        run.fenceWithAScanThatFindsNothing(CUT_MS, false);

        assertThat(check().findings()).isEmpty();
    }

    @Test
    void holdsAnExactScanToItsOrdinals() throws InterruptedException {
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();
        run.checkpoint(CUT_MS);
        run.fenceWithAScanThatFindsNothing(CUT_MS, true);

        assertThat(firstFinding().toString()).startsWith("two owners").contains("its tenure ends before #0");
    }

    @Test
    void countsAHandoffThatFellBack() throws InterruptedException {
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();
        run.release(0, CUT_MS);

        Verdict verdict = check();

        assertThat(verdict.passed()).isTrue();
        assertThat(verdict.fellBack()).isEqualTo(1);
    }

    @Test
    void namesAnAgreedTimeThatTheLaneDoesNotHold() throws InterruptedException {
        run.logs.entries(run.layout.ledger(FinishedRun.MOVED)).removeLast();
        run.release(CUT_MS - 1, CUT_MS - 1);

        assertThat(firstFinding().kind()).isEqualTo(Kind.FALSE_HANDOFF);
    }

    @Test
    void namesAMisplacedRecordThatWasNeverForwarded() throws InterruptedException {
        List<Entry> lane = run.logs.entries(new Partition("fleet.telemetry", 0));
        Entry copy = run.logs.entries(new Partition("fleet.telemetry", 1)).stream()
                .filter(entry -> entry.headers().containsKey(Origin.HEADER))
                .findFirst()
                .orElseThrow();
        lane.add(new Entry(lane.getLast().timeMs(), copy.key(), copy.value(), Map.of()));

        assertThat(firstFinding().toString())
                .startsWith("lost")
                .contains("offset " + (lane.size() - 1), "no copy came");
    }

    @Test
    void expectsAMisplacedRecordThatIsTooLargeToForwardAmongTheRejects() throws InterruptedException {
        List<Entry> lane = run.logs.entries(new Partition("fleet.telemetry", 0));
        Entry copy = run.logs.entries(new Partition("fleet.telemetry", 1)).stream()
                .filter(entry -> entry.headers().containsKey(Origin.HEADER))
                .findFirst()
                .orElseThrow();
        long timeMs = lane.getLast().timeMs();
        byte[] value = new byte
                [run.layout.spec().format() < Formats.FOURTH ? Topic.MAX_FORWARD_BYTES : Graph.MAX_RECORD_BYTES];
        lane.add(new Entry(timeMs, copy.key(), value, Map.of()));
        assertThat(firstFinding().toString()).startsWith("lost").contains("fleet.rejects");

        byte[] kept = new byte[Math.min(value.length, Graph.MAX_RECORD_BYTES - copy.key().length)];
        run.write(new Output("fleet.rejects", new Lane(0, 0), timeMs, copy.key(), kept, "too large"));
        assertThat(check().findings()).isEmpty();
    }

    @Test
    void waitsForOutputsThatAreDue() throws InterruptedException {
        List<Entry> tail = sink("scores").subList(100, sink("scores").size());
        List<Entry> late = List.copyOf(tail);
        tail.clear();
        try (Spool spool = new FileSpool(scratch);
                Tasks<Verdict> checking = new Tasks<>("check", 1)) {
            Verifier verifier = new Verifier(run.layout, run.logs, spool, Shard.ALL, LONG);
            checking.start(verifier::follow);
            verifier.endHere();
            Thread.sleep(300);
            sink("scores").addAll(late);

            assertThat(checking.join().getFirst().findings()).isEmpty();
        }
    }

    @Test
    void aCheckThatFollowsOutlastsTheTrimmingOfAnExchange() throws InterruptedException {
        Partition exchange = run.layout.stage(1).partition(0);
        run.logs.appender(exchange, 0).append(Slice.of(new byte[1]), Slice.of(new byte[1]));
        try (Spool spool = new FileSpool(scratch);
                Tasks<Verdict> checking = new Tasks<>("check", 1)) {
            Verifier verifier = new Verifier(run.layout, run.logs, spool, Shard.ALL, LONG);
            checking.start(verifier::follow);
            assertThat(run.logs.firstRead(exchange)).succeedsWithin(LONG);
            run.logs.starts.put(exchange, 1L);
            verifier.endHere();

            assertThat(checking.join().getFirst().findings()).isEmpty();
        }
    }

    @Test
    void shardsTogetherCheckWhatOneMachineDoes() throws InterruptedException {
        sink("alerts").remove(2);
        Verdict whole = check();
        try (Spool shared = new SharedSpool();
                Tasks<Verdict> shards = new Tasks<>("shard", 2)) {
            for (Shard shard : List.of(new Shard(0, 2), new Shard(1, 2))) {
                shards.start(() -> new Verifier(run.layout, run.logs, shared, shard, BRIEF).check());
            }
            List<Verdict> parts = shards.join();

            assertThat(parts).allSatisfy(part -> assertThat(part.inputs()).isLessThan(whole.inputs()));
            assertThat(parts).flatExtracting(Verdict::findings).isNotEmpty().isEqualTo(whole.findings());
            whole.outputs()
                    .forEach((topic, count) -> assertThat(parts.stream()
                                    .mapToLong(part -> part.outputs().get(topic))
                                    .sum())
                            .isEqualTo(count));
        }
    }

    /// Readers wait for the writer, as they do on Kafka.
    private static final class SharedSpool implements Spool {
        private final Map<Integer, CompletableFuture<List<byte[]>>> streams = new ConcurrentHashMap<>();

        private CompletableFuture<List<byte[]>> stream(int number) {
            return streams.computeIfAbsent(number, _ -> new CompletableFuture<>());
        }

        @Override
        public Writer write(int stream) {
            List<byte[]> notes = new ArrayList<>();
            return new Writer() {
                @Override
                public void accept(byte[] note) {
                    notes.add(note);
                }

                @Override
                public void close() {
                    stream(stream).complete(notes);
                }
            };
        }

        @Override
        public Reader read(int stream) {
            var notes = stream(stream).join().iterator();
            return new Reader() {
                @Override
                public byte[] next() {
                    return notes.next();
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public void close() {}
    }
}
