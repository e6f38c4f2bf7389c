package dev.tidewater.core.worker.reject;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.testing.KnownBug;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RejecterTest {
    private final Spelling job = new Spelling();
    private WorkerRig rig = new WorkerRig(job);

    @ParameterizedTest
    @CsvSource({"!, NoClassDefFoundError", "vast, outputs took more than", "bottomless, StackOverflowError"})
    void theOwnerRecordsItsDecisionAndGoesOn(String bad, String reason) {
        job.error = new NoClassDefFoundError("Rare");
        own(rig);
        send(rig, "a", bad, "b");
        assertThat(rig.values("words")).containsExactly("a", "ab");
        assertThat(rig.values("spelling.rejects")).containsExactly(bad);
        assertThat(rig.decisions()).singleElement().satisfies(decision -> {
            assertThat(decision.key()).isEqualTo("key");
            assertThat(decision.what()).isEqualTo("offset 1 of in-0");
            assertThat(decision.reason()).contains(reason);
            assertThat(decision.stack()).contains("RejecterTest");
        });
    }

    @Test
    void aFollowerThatGotThroughTheInputTakesItBack() {
        WorkerRig owner = ownerThatGot(new NoClassDefFoundError("Rare"));
        follow();
        send(rig, "a", "!");
        rig.record(new LedgerRecord.Rejected(1, owner.decisions().getFirst()));
        rig.work();
        rig.assign(2, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Released(1, BIN, 0, List.of(cut(0))));
        send(rig, "b");
        assertThat(rig.values("words")).containsExactly("a", "ab");
        assertThat(rig.values("spelling.rejects")).containsExactly("!");
    }

    @Test
    void aFollowerDecidesNothing() {
        job.error = new NoClassDefFoundError("Rare");
        follow();
        send(rig, "!");
        assertWaits("only its bin's owner");
    }

    @Test
    void itsOwnBinsDoNotWaitWithItForAnotherOwnersDecisions() {
        job.error = new NoClassDefFoundError("Rare");
        followAllButTheFirstOf(4);
        IntStream.range(1, 4).forEach(bin -> sendTo(bin, "!"));
        rig.work();
        sendTo(0, "a");
        rig.time.wallMs += 1_000;
        rig.work();

        assertThat(rig.values("words")).containsExactly("a");
    }

    @Test
    void aStandbyThatWaitsAloneStillTriesAgainOnceAMoveAwaitsIt() {
        job.error = new NoClassDefFoundError("Rare");
        followAllButTheFirstOf(4);
        rig.await(BinSet.EMPTY);
        sendTo(1, "!");
        rig.pass(4_000);
        rig.pass(4_000);
        rig.await(BinSet.of(1));
        rig.work();
        assertThat(rig.problems()).hasSize(1);

        job.error = null;
        rig.pass(60_000);
        assertThat(rig.problems()).isEmpty();
    }

    private void followAllButTheFirstOf(int bins) {
        rig = new WorkerRig(job, SELF, new MemoryLog.Topics(), Formats.NEWEST, bins);
        own(rig);
        rig.record(new LedgerRecord.Assign(1, BinSet.range(1, bins), new Tenure(2, OTHER, Tenure.AT_ONCE), null));
        rig.record(new LedgerRecord.Follow(1, BinSet.range(1, bins), SELF));
        rig.pass(1_000);
    }

    private void sendTo(int bin, String value) {
        byte[] key = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> ("key" + number).getBytes(UTF_8))
                .filter(name -> rig.layout.stage(0).binOf(KeyHash.of(name, 0, name.length)) == bin)
                .findFirst()
                .orElseThrow();
        rig.time.wallMs = 10;
        rig.log.appender(rig.layout.stage(0).partition(0)).append(Slice.of(key), Slice.of(value.getBytes(UTF_8)));
    }

    /// With no mark, the successor first loads the checkpoint.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakeoverDecidesAtOnceOnAnInputOfTheCheckpointsOwnMillisecond(boolean isMarked) {
        job.error = new NoClassDefFoundError("Rare");
        follow();
        send(rig, "a", "!", "b");
        List<Long> sinkEnds = Collections.nCopies(rig.layout.stage(0).sinks(0).size(), 0L);
        if (isMarked) {
            rig.record(
                    new LedgerRecord.Marked(OTHER.id(), 1, Mark.of(BIN, new Mark.Place(1, 10, sinkEnds), List.of())));
        }
        rig.record(new LedgerRecord.Published(
                new Checkpoint(new CheckpointId(OTHER.id(), 1), 1, 10, sinkEnds, List.of()),
                List.of(new LedgerRecord.Part(BIN, 1, CheckpointId.ORIGIN))));
        rig.record(new LedgerRecord.Evicted(1, OTHER.id(), "silent"));
        rig.assign(2, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Fenced(OTHER.id(), sinkEnds));
        rig.work();
        if (!isMarked) {
            rig.state.restoring.complete(List.of(checkpointAfter("a")));
            rig.work();
        }

        assertThat(rig.values("spelling.rejects")).containsExactly("!");
        assertThat(rig.values("words")).containsExactly("ab");
    }

    private StateBackend.Restored checkpointAfter(String value) {
        WorkerRig owner = new WorkerRig(job);
        own(owner);
        send(owner, value);
        owner.pass(600_000);
        StateBackend.Capture bin = owner.state.captured.getFirst();
        return new StateBackend.Restored(
                bin.bin(), bin.state(), ByteBuffer.wrap(bin.extra().get()));
    }

    @Test
    void anInputWhoseOutputIsInASinkIsTriedUntilItSucceeds() {
        job.error = new NoClassDefFoundError("Rare");
        takeOver(cut(2));
        send(rig, "a", "!", "b");
        assertWaits("its output was sent");
        job.error = null;
        rig.pass(60_000);
        assertThat(rig.values("words")).containsExactly("a!b");
        assertThat(rig.problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"its record", "a later frontier", "neither"})
    void norIsOneRejectedThatAnExchangeHasHeardOf(String inExchange) {
        Partition exchange = rig.layout.stage(1).partition(0);
        List<MemoryLog.Stored> sent = ownerThatGot(null).topics.of(exchange);
        rig.time.wallMs = 10;
        sent.subList(0, inExchange.equals("its record") ? 2 : 1)
                .forEach(record -> rig.log.appender(exchange).append(record.key(), record.value()));
        new Control.Frontier(inExchange.equals("a later frontier") ? 11 : 10)
                .appendTo(rig.log.appender(exchange), new Signer(rig.layout.spec()), new LaneId(1, 0));
        job.error = new NoClassDefFoundError("Rare");
        takeOver(cut(0));
        send(rig, "a", "!");
        if (inExchange.equals("neither")) {
            assertThat(rig.decisions()).hasSize(1);
        } else {
            assertWaits("its output was sent");
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {-700_000_000, 700_000_000})
    void notEvenIfTheExchangesBrokerHadAWrongClock(long aheadMs) {
        Partition exchange = rig.layout.stage(1).partition(0);
        List<MemoryLog.Stored> sent = ownerThatGot(null).topics.of(exchange);
        rig.time.wallMs = 10 + aheadMs;
        Stream.concat(sent.stream().limit(2), Stream.generate(sent::getFirst).limit(300))
                .forEach(record -> rig.log.appender(exchange).append(record.key(), record.value()));
        rig.time.wallMs = 10;
        job.error = new NoClassDefFoundError("Rare");
        takeOver(cut(0));
        send(rig, "a", "!");

        assertWaits("its output was sent");
    }

    @Test
    void notEvenIfADeposedLeaderOfTheExchangeLacksItsRecord() {
        Partition exchange = rig.layout.stage(1).partition(0);
        rig.time.wallMs = 10;
        ownerThatGot(null)
                .topics
                .of(exchange)
                .subList(0, 2)
                .forEach(record -> rig.log.appender(exchange).append(record.key(), record.value()));
        rig.log.deposed.put(exchange, 1);
        job.error = new NoClassDefFoundError("Rare");
        takeOver(cut(0));
        send(rig, "a", "!");
        assertWaits("its output was sent");
    }

    /// It says that the bin had nothing more to send at its time, which might not be so without the input.
    @ParameterizedTest
    @CsvSource({"0, 11, true", "0, 9, false", "1, 11, false"})
    void norOneThatATotalOfItsBinHasPassed(int bin, long timeMs, boolean isPassed) {
        Slice key = Slice.of("any".getBytes(UTF_8));
        ByteWriter cause = new ByteWriter();
        new Block(0, bin, bin + 1).writeCause(cause, key);
        ByteWriter total = new ByteWriter();
        ExchangeValue.writeHead(total, ExchangeValue.TOTAL, timeMs, new Slice().set(cause));
        rig.time.wallMs = 10;
        rig.log.appender(rig.layout.stage(1).partition(0)).append(key, new Slice().set(total));
        job.error = new NoClassDefFoundError("Rare");
        takeOver(cut(0));
        send(rig, "a", "!");

        if (isPassed) {
            assertWaits("its output was sent");
        } else {
            assertThat(rig.decisions()).hasSize(1);
        }
    }

    @Test
    @KnownBug(id = "K1-18", failsWith = "decisions after 100 duty cycles")
    void aDecisionDoesNotWaitForOtherBinsBacklogInAnExchange() {
        Slice key = Slice.of("any".getBytes(UTF_8));
        ByteWriter cause = new ByteWriter();
        new Block(0, 1, 2).writeCause(cause, key);
        ByteWriter total = new ByteWriter();
        ExchangeValue.writeHead(total, ExchangeValue.TOTAL, 11, new Slice().set(cause));
        rig.time.wallMs = 10;
        for (int i = 0; i < 60_000; i++) {
            rig.log.appender(rig.layout.stage(1).partition(0)).append(key, new Slice().set(total));
        }
        job.error = new NoClassDefFoundError("Rare");
        takeOver(cut(0));
        send(rig, "a", "!");
        int soon = rig.decisions().size();
        rig.pass(100);

        assertThat(rig.decisions()).hasSize(1);
        assertThat(soon).as("decisions after 100 duty cycles").isOne();
    }

    @Test
    void notEvenByAWriterThatKnowsItsTenureOnlyFromASummary() {
        Partition exchange = rig.layout.stage(1).partition(0);
        rig.time.wallMs = 60_000;
        new Control.Frontier(60_001)
                .appendTo(rig.log.appender(exchange), new Signer(rig.layout.spec()), new LaneId(1, 0));
        takeOver(cut(0));
        List<MemoryLog.Stored> records = rig.topics.of(rig.layout.ledger(WorkerRig.LANE));
        LaneLedger ledger = new LaneLedger(rig.layout, WorkerRig.LANE);
        records.forEach(record -> ledger.apply(LedgerCodec.decode(record, LedgerRecord.class)));
        rig.topics.starts.put(rig.layout.ledger(WorkerRig.LANE), (long) records.size());
        rig.record(new LedgerRecord.Summary(records.size(), ledger.snapshot()));

        job.error = new NoClassDefFoundError("Rare");
        rig.log
                .appender(rig.layout.stage(0).partition(0))
                .append(Slice.of("key".getBytes(UTF_8)), Slice.of("!".getBytes(UTF_8)));
        assertWaits("its output was sent");
    }

    @Test
    void norOneThatALaterRecordInAnExchangeCountsOn() {
        job.error = new NoClassDefFoundError("Rare");
        Cut none = cut(0);
        Cut.Witness third = new Cut.Witness(Stage.REJECTS + 2, 3, 1, 10);
        takeOver(new Cut(0, none.ordinals(), none.digests(), List.of(third), List.of(), false, 0));
        send(rig, "a", "!", "b");
        assertWaits("its output was sent");
    }

    @ParameterizedTest
    @CsvSource({"key, 0", "other, 1"})
    void aTimerThatEventsHavePassedIsRejectedUnlessOneWasOfItsOwnKey(String passingKey, int rejects) {
        rig = new WorkerRig(new BrokenAlarm());
        takeOver(new Cut(40, List.of(0L, 3L, 0L, 0L), List.of(0, 0, 0, 0)));
        send(rig, "sets it");
        sendAt(30, passingKey);
        sendAt(40, "last");
        rig.pass(10_000);
        assertThat(rig.decisions()).hasSize(rejects);
    }

    @ParameterizedTest
    @CsvSource({"key, other, 0", "other, key, 1"})
    void theLastOutputCountsOnItIfItsKeysEventCameFirstInThatMillisecond(String first, String second, int rejects) {
        rig = new WorkerRig(new BrokenAlarm());
        takeOver(new Cut(40, List.of(0L, 2L, 0L, 0L), List.of(0, 0, 0, 0)));
        send(rig, "sets it");
        sendAt(40, first);
        sendAt(40, second);
        sendAt(50, "last");
        rig.time.wallMs = 5_000;
        rig.pass(10_000);

        assertThat(rig.decisions()).hasSize(rejects);
    }

    /// The earlier owner has echoed the first event, and so many more of one millisecond.
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 0", "3, 0"})
    void itCountsOnItWhereverInThatMillisecondItsKeysEventCame(long echoed, int rejects) {
        rig = new WorkerRig(new BrokenAlarm());
        takeOver(new Cut(40, List.of(0L, 1 + echoed, 0L, 0L), List.of(0, 0, 0, 0)));
        send(rig, "sets it");
        List.of("other", "key", "third").forEach(key -> sendAt(40, key));
        sendAt(50, "last");
        rig.time.wallMs = 5_000;
        rig.pass(10_000);

        assertThat(rig.decisions()).hasSize(rejects);
    }

    /// An event that has run it may have sent nothing to the exchange, and might send something without it.
    @ParameterizedTest
    @CsvSource({"40, 1", "41, 0"})
    void soDoesAFrontierThatHasPassedItsKeysEvent(long frontierMs, int rejects) {
        rig = new WorkerRig(new BrokenAlarm(true));
        rig.time.wallMs = 50;
        new Control.Frontier(frontierMs)
                .appendTo(
                        rig.log.appender(rig.layout.stage(1).partition(0)),
                        new Signer(rig.layout.spec()),
                        new LaneId(1, 0));
        takeOver(cut(0));
        sendAt(10, "key");
        sendAt(30, "other");
        sendAt(40, "key");
        sendAt(50, "last");
        rig.time.wallMs = 5_000;
        rig.pass(10_000);

        assertThat(rig.decisions()).hasSize(rejects);
    }

    @Test
    void aWindowsResultIsRejectedThoughEventsOfItsKeyHavePassedIt() {
        rig = new WorkerRig(new BrokenWindow());
        takeOver(new Cut(40, List.of(0L, 3L, 0L, 0L, 0L), List.of(0, 0, 0, 0, 0)));
        send(rig, "opens it");
        sendAt(30, "key");
        sendAt(40, "last");
        rig.time.wallMs = 5_000; // In a backlog the successor's events pass nothing.
        rig.pass(10_000);

        assertThat(rig.decisions()).first().extracting(Rejection::key).isEqualTo("key");
    }

    @ParameterizedTest
    @CsvSource({"15, 0", "40, 1"})
    void aTimerBeforeAReleaseHasFiredUnlessItsOwnerOnlyPassedAScanOn(long scannedMs, int rejects) {
        rig = new WorkerRig(new BrokenAlarm());
        Writer third = new Writer(3, "third", 0);
        Cut scanned = new Cut(scannedMs, List.of(0L, 1L, 0L, 0L), List.of(0, 0, 0, 0));
        rig.time.wallMs = 50;
        takeOver(third, scanned);
        rig.assign(3, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Released(2, BIN, 0, List.of(scanned.notBefore(40))));
        send(rig, "sets it");
        sendAt(60, "last");
        rig.pass(10_000);
        assertThat(rig.decisions()).hasSize(rejects);
    }

    @Test
    void aTimerOfTheCheckpointsOwnMillisecondIsNotRejectedThoughEventsHavePassedIt() {
        rig = new WorkerRig(new BrokenAlarm());
        follow();
        send(rig, "sets it");
        sendAt(20, "other");
        rig.work();
        rig.record(new LedgerRecord.Published(
                new Checkpoint(new CheckpointId(OTHER.id(), 1), 2, 20, List.of(0L, 0L, 0L), List.of()),
                List.of(new LedgerRecord.Part(BIN, 1, CheckpointId.ORIGIN))));
        rig.assign(2, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Released(
                1, BIN, 0, List.of(new Cut(20, List.of(0L, 2L, 0L, 0L), List.of(0, 0, 0, 0)))));
        rig.pass(10_000);
        assertThat(rig.decisions()).isEmpty();
        assertThat(rig.problems()).anyMatch(problem -> problem.contains("it has succeeded before"));
    }

    private void sendAt(long timeMs, String key) {
        rig.time.wallMs = timeMs;
        rig.log.appender(rig.layout.stage(0).partition(0)).append(Slice.of(key.getBytes(UTF_8)), Slice.of(new byte[1]));
    }

    @Test
    void aFailureOfTheMachineIsNoReject() {
        job.error = new OutOfMemoryError("Metaspace");
        own(rig);
        send(rig, "!");
        assertWaits("this worker's fault");
        job.error = null;
        rig.pass(60_000);
        assertThat(rig.values("words")).containsExactly("!");
    }

    @Test
    void theBadRecordsOfDifferentKeysShareOneTripToTheLedger() {
        job.error = new NoClassDefFoundError("Rare");
        own(rig);
        rig.work();
        for (int key = 0; key < 300; key++) {
            rig.log
                    .appender(rig.layout.stage(0).partition(0))
                    .append(Slice.of(("key" + key).getBytes(UTF_8)), Slice.of("!".getBytes(UTF_8)));
        }
        rig.work();
        assertThat(rig.decisions()).hasSize(300);
    }

    @Test
    void aRunOfBadRecordsDoesNotKeepCheckpointsFromBeingTaken() {
        job.error = new NoClassDefFoundError("Rare");
        own(rig);
        send(rig, IntStream.range(0, 1_000).mapToObj(_ -> "!").toArray(String[]::new));
        rig.time.nowMs += 60_000;
        rig.work();
        assertThat(rig.decisions()).hasSizeBetween(10, 999);
        assertThat(rig.state.checkpoints).isPositive();
    }

    private static void own(WorkerRig rig) {
        rig.assign(1, SELF, Tenure.AT_ONCE);
    }

    private static WorkerRig ownerThatGot(@Nullable Error error) {
        Spelling other = new Spelling();
        other.error = error;
        WorkerRig owner = new WorkerRig(other);
        own(owner);
        send(owner, "a", "!");
        return owner;
    }

    private void follow() {
        rig.assign(1, OTHER, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
    }

    private void takeOver(Cut scanned) {
        takeOver(SELF, scanned);
    }

    private void takeOver(Writer successor, Cut scanned) {
        follow();
        rig.record(new LedgerRecord.Evicted(1, OTHER.id(), "silent"));
        rig.assign(2, successor, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Fenced(
                OTHER.id(), Collections.nCopies(rig.layout.stage(0).sinks(0).size(), 0L)));
        rig.record(new LedgerRecord.Scanned(2, BIN, List.of(scanned), true));
    }

    /// After so many records in the sink, and none anywhere else.
    private Cut cut(long words) {
        int channels = rig.layout.stage(0).channels().size();
        List<Long> ordinals = IntStream.range(0, channels)
                .mapToObj(channel -> channel == Stage.REJECTS + 1 ? words : 0)
                .toList();
        return new Cut(0, ordinals, Collections.nCopies(channels, 0));
    }

    private static void send(WorkerRig rig, String... values) {
        rig.time.wallMs = 10;
        for (String value : values) {
            rig.log
                    .appender(rig.layout.stage(0).partition(0))
                    .append(Slice.of("key".getBytes(UTF_8)), Slice.of(value.getBytes(UTF_8)));
        }
        rig.work();
    }

    private void assertWaits(String why) {
        rig.pass(10_000);
        assertThat(rig.decisions()).isEmpty();
        assertThat(rig.values("spelling.rejects")).isEmpty();
        assertThat(rig.problems()).singleElement().asString().contains("of in-0", "the key key", why);
    }

    /// Echoes each event. The first sets a timer, which fails on this worker.
    private record BrokenAlarm(boolean hasExchange) implements Job, KeyedFunction<String, String, String> {
        BrokenAlarm() {
            this(false);
        }

        @Override
        public String name() {
            return "alarm";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> in = flow.source("in", Codecs.strings(), Codecs.strings());
            in.sink("echoes", Codecs.strings());
            in.process("alarm", this).sink("rings", Codecs.strings());
            if (hasExchange) {
                in.filter(_ -> false)
                        .keyBy("again", _ -> "all", Codecs.strings(), Codecs.strings())
                        .sink("all", Codecs.strings());
            }
        }

        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            if (context.timeMs() < 20) {
                context.setTimer(20, 0);
            }
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            throw new NoClassDefFoundError("Rare");
        }
    }

    /// Echoes each event. It has a function that could set timers, and windows whose results fail.
    private static final class BrokenWindow implements Job {
        @Override
        public String name() {
            return "window";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> in = flow.source("in", Codecs.strings(), Codecs.strings());
            in.sink("echoes", Codecs.strings());
            in.filter(_ -> false).process("alarm", new BrokenAlarm()).sink("rings", Codecs.strings());
            in.window("counts", Windows.tumbling(Duration.ofMillis(20)), Aggregate.count())
                    .<String>map(_ -> {
                        throw new NoClassDefFoundError("Rare");
                    })
                    .sink("counts", Codecs.strings());
        }
    }

    /// Gives all of a key's values so far, to a sink and to an exchange. Some values then break it.
    private static final class Spelling implements Job, KeyedFunction<String, String, String> {
        private static final ValueState<String> WORD = new ValueState<>("word", Codecs.strings());

        /// What the value `!` makes it throw.
        @Nullable
        Error error;

        Runnable onCall = () -> {};

        @Override
        public String name() {
            return "spelling";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> words =
                    flow.source("in", Codecs.strings(), Codecs.strings()).process("spell", this);
            words.sink("words", Codecs.strings());
            words.keyBy("again", _ -> "all", Codecs.strings(), Codecs.strings()).sink("all", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(WORD);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            onCall.run();
            String word = Objects.requireNonNullElse(context.get(WORD), "") + value;
            context.put(WORD, word);
            context.emit(word);
            if (value.equals("!") && error != null) {
                throw error;
            } else if (value.equals("bottomless")) {
                context.emit("" + depth(-1));
            }
            while (value.equals("vast")) {
                context.emit("x".repeat(1 << 20));
            }
        }

        private static int depth(int left) {
            return left == 0 ? 0 : 1 + depth(left - 1);
        }
    }
}
