package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Called;
import dev.tidewater.api.Flow;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Service;
import dev.tidewater.api.TableTime;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.restore.Handover;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimFacts;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A job moves to other brokers. The right answers come from what each test has sent.
class AnotherKafkaTest {
    private static final BridgeTime OWN = BridgeTime.ownTimestamps(Duration.ofSeconds(5), BridgeTime.Late.REJECT);
    private static final Allowances NEW_INPUT = allowing(Map.of());

    private static Allowances allowing(Map<String, Allowances.Early> early) {
        return new Allowances(Set.of("in", "rows"), early, false, Set.of(), Set.of());
    }

    private static Shop bridging(BridgeTime time) {
        return new Shop(2, flow -> flow.bridge("in", TEXT, TEXT, time));
    }

    private static KeyedStream<String, String> joined(Flow flow) {
        var events = flow.source("in", TEXT, TEXT).byKey(TEXT);
        return flow.leftJoin(
                "join",
                events,
                flow.keyedTable("rows", TEXT, TEXT, TableTime.loadedFirst()),
                (event, row) -> event + "@" + row);
    }

    @Test
    void aFinalSavepointWaitsForWhatABridgeHasYetToCopy() throws IOException {
        try (Shop shop = bridging(BridgeTime.arrival())) {
            SimPartition input = Shop.first(shop.kafka(), "in");
            input.holdAt(0);
            shop.send(shop.kafka(), "in", "old");
            shop.ask(true);
            shop.pass(30);
            List<String> problems = shop.leader().status().problems();
            input.release();
            World next = shop.anotherKafka();
            shop.send(next, "in", "new");
            shop.restore(shop.awaitSavepoint(), next, NEW_INPUT);

            assertThat(Shop.read(next, "out")).containsExactly("new 2");
            assertThat(problems).anyMatch(problem -> problem.contains("waits for the bridge of in"));
            assertThat(shop.advice).singleElement().asString().contains("from the offsets in-0=1 on");
        }
    }

    @Test
    void nobodyIsToldToSendTheAnswersOfCalls() throws IOException {
        Service<String, String> service = Service.of(
                () -> {
                    throw new AssertionError("no call is made");
                },
                TEXT,
                Duration.ofSeconds(1));
        try (Shop shop = new Shop(
                2,
                flow -> flow.source("in", TEXT, TEXT).call("ask", TEXT, service).map(Called::value))) {
            shop.restore(shop.stop(), shop.anotherKafka(), NEW_INPUT);

            assertThat(shop.advice).singleElement().asString().startsWith("in is another topic");
        }
    }

    @Test
    void aSharedTablesTopicWithRecordsIsRefusedToo() throws IOException {
        try (Shop shop = new Shop(2, flow -> {
            var rates = flow.sharedTable("rates", TEXT, TEXT);
            return flow.source("in", TEXT, TEXT).leftJoin("join", rates, (key, _) -> key, (event, _) -> event);
        })) {
            World next = shop.anotherKafka();
            shop.send(next, "rates", "a mirror's copy");
            Savepoint last = shop.stop();

            assertThatThrownBy(() -> shop.restore(last, next, NEW_INPUT)).hasMessageContaining("--new-input rates");
        }
    }

    @Test
    void aDeclaredStartHoldsOnlyForATopicThatTheSavepointHasNothingOf() throws IOException {
        try (Shop shop = bridging(BridgeTime.arrival())) {
            Layout old = shop.kafka().layout();
            Handover handover = new Handover(
                    new SimFacts(shop.anotherKafka().brokers()),
                    shop.stop().succession(old.spec(), Set.of()),
                    old,
                    List.of(),
                    NEW_INPUT);

            assertThat(handover.bridgeStarts(Map.of("in", List.of(100L), "added", List.of(7L)), List.of()))
                    .isEqualTo(Map.of("in", List.of(0L), "added", List.of(7L)));
        }
    }

    @Test
    void recordsFromBeforeTheSavepointCountOnceTheOperatorSaysSo() throws IOException {
        try (Shop shop = bridging(OWN)) {
            World next = shop.anotherKafka();
            shop.send(shop.kafka(), "in", "old");
            shop.send(next, "in", "early");
            Savepoint last = shop.stop();
            shop.send(next, "in", "new");

            assertThatThrownBy(() -> shop.restore(last, next, NEW_INPUT))
                    .hasMessageContaining("--early-input in=count");
            shop.restore(last, next, allowing(Map.of("in", Allowances.Early.COUNT)));
            shop.send(next, "in", "late", last.job().timeMs() - 1);
            shop.pass(10);
            assertThat(Shop.read(next, "out")).containsExactly("early 2", "new 3");
            assertThat(Shop.read(next, "job.rejects")).containsExactly("late");
        }
    }

    @Test
    void whatTheRestoreAsksForCountsOnce() throws IOException {
        try (Shop shop = bridging(OWN)) {
            World old = shop.kafka();
            World next = shop.anotherKafka();
            shop.ask(true);
            for (int order = 1; order <= 20; order++) {
                shop.send(old, "in", "order" + order);
                shop.pass(1);
            }
            Savepoint last = shop.awaitSavepoint();
            Shop.first(old, "in").records().stream()
                    .filter(record -> record.timestampMs() >= last.job().timeMs())
                    .forEach(record -> Shop.first(next, "in").replay(0, record.timestampMs(), record.payload()));
            shop.restore(last, next, NEW_INPUT);

            assertThat(Stream.concat(Shop.read(old, "out").stream(), Shop.read(next, "out").stream()))
                    .containsExactlyElementsOf(IntStream.rangeClosed(1, 20)
                            .mapToObj(order -> "order" + order + " " + order)
                            .toList());
            assertThat(shop.advice)
                    .singleElement()
                    .asString()
                    .contains("timestamp of " + Instant.ofEpochMilli(last.job().timeMs()));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withArrivalTimeItAsksForJustWhatIsLacking(boolean isOffline) throws IOException {
        try (Shop shop = bridging(BridgeTime.arrival())) {
            World old = shop.kafka();
            World next = shop.anotherKafka();
            SimPartition input = Shop.first(old, "in");
            AtomicBoolean sends = new AtomicBoolean(true);
            shop.scheduler.every(20 * Scheduler.MS, () -> {
                byte[] number = Long.toString(input.end()).getBytes(UTF_8);
                if (sends.get()) {
                    input.produce(new Stored.Payload(number, number, Map.of()));
                }
            });
            shop.pass(2);
            Savepoint last = isOffline ? shop.offline.save(() -> {}).orElseThrow() : shop.stop();
            sends.set(false);
            shop.restore(last, next, NEW_INPUT);
            List<Long> named = Pattern.compile("in-0=(\\d+)")
                    .matcher(shop.advice.getFirst())
                    .results()
                    .map(match -> Long.valueOf(match.group(1)))
                    .toList();
            for (Stored record : input.records()) {
                byte[] key = Long.toString(record.offset()).getBytes(UTF_8);
                int lane = (KeyHash.of(key, 0, key.length) & Integer.MAX_VALUE) % 2;
                if (record.offset() >= named.get(named.size() == 1 ? 0 : 1 + lane)) {
                    Shop.first(next, "in").produce(record.payload());
                }
            }
            shop.pass(5);

            assertThat(named).as("the offsets in %s", shop.advice).hasSize(isOffline ? 3 : 1);
            assertThat(Stream.concat(Shop.read(old, "out").stream(), Shop.read(next, "out").stream()))
                    .containsExactlyInAnyOrderElementsOf(input.records().stream()
                            .map(record -> record.offset() + " 1")
                            .toList());
        }
    }

    @Test
    void aRecordThatIsDatedAheadMovesAlongAndIsNoRepeatOfOneWithItsOffset() throws IOException {
        try (Shop shop = bridging(OWN)) {
            World next = shop.anotherKafka();
            long aheadMs = shop.scheduler.wallMs() + 60_000;
            shop.send(shop.kafka(), "in", "order", aheadMs);
            shop.send(next, "in", "order", aheadMs);
            shop.restore(shop.stop(), next, NEW_INPUT);
            shop.pass(60);

            assertThat(Shop.read(next, "out")).containsExactly("order 1", "order 2");
        }
    }

    @Test
    void aSavedChangeThatIsDatedAheadReplacesNoLaterOne() throws IOException {
        try (Shop shop = new Shop(1, AnotherKafkaTest::joined)) {
            World next = shop.anotherKafka();
            Shop.first(shop.kafka(), "rows").setProducersClock(ms -> ms);
            shop.send(shop.kafka(), "rows", "first");
            shop.send(shop.kafka(), "rows", "replaced", shop.scheduler.wallMs() + 70_000);
            shop.restore(shop.stop(), next, NEW_INPUT);
            shop.send(next, "rows", "latest");
            shop.pass(45);
            shop.send(next, "in", "event");
            shop.pass(5);

            assertThat(Shop.read(next, "out")).containsExactly("event@latest 1");
        }
    }

    @Test
    void aTableThatIsLoadedFirstPrecedesEventsFromBeforeTheSavepoint() throws IOException {
        try (Shop shop = new Shop(1, flow -> flow.source("in", TEXT, TEXT))) {
            World next = shop.anotherKafka();
            shop.send(next, "in", "event");
            shop.send(next, "rows", "row");
            shop.restore(shop.stop(), next, NEW_INPUT, Shop.graphOf(AnotherKafkaTest::joined), 1);

            assertThat(Shop.read(next, "out")).containsExactly("event@row 1");
        }
    }

    @Test
    void aMovedKeyedTableKeepsItsRowsAndItsChangesKeepTheirTimes() throws IOException {
        try (Shop shop = new Shop(1, AnotherKafkaTest::joined)) {
            World next = shop.anotherKafka();
            shop.send(shop.kafka(), "rows", "old");
            Savepoint last = shop.stop();
            shop.send(next, "in", "first");
            shop.send(next, "rows", "new");
            shop.pass(2);
            shop.send(next, "in", "second");
            shop.restore(last, next, NEW_INPUT);

            assertThat(Shop.read(next, "out")).containsExactly("first@old 1", "second@new 2");
        }
    }

    @Test
    void aFinalSavepointComesAfterTheChangesThatASharedTableHasBeenSent() throws IOException {
        try (Shop shop = new Shop(
                1,
                flow -> flow.source("in", TEXT, TEXT)
                        .join(
                                "join",
                                flow.sharedTable("rows", TEXT, TEXT, Duration.ofSeconds(30)),
                                (key, _) -> key,
                                String::concat))) {
            long sentMs = shop.scheduler.wallMs();
            shop.send(shop.kafka(), "rows", "row");

            assertThat(shop.stop().job().timeMs()).isGreaterThan(sentMs + 31_000);
        }
    }
}
