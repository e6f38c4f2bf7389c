package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Called;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Service;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallsTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final Codec<Address> ADDRESSES = Codecs.json(Address.class);

    record Address(String street) {}

    static final class Geocoding implements Job {
        @Override
        public String name() {
            return "geo";
        }

        @Override
        public void define(Flow flow, Params params) {
            Service<String, Address> service = Service.of(
                    () -> {
                        throw new AssertionError("a test uses no client");
                    },
                    ADDRESSES,
                    Duration.ofSeconds(params.integer("timeout", 1)));
            flow.source("alerts", TEXT, TEXT)
                    .call("geocode", TEXT, params.integer("unordered", 0) > 0 ? service.unordered() : service)
                    .map(Geocoding::describe)
                    .sink("located", TEXT);
        }

        private static String describe(Called<String, Address> called) {
            if (called.value().equals("bad")) {
                throw new IllegalStateException("a bad result");
            }
            return called.value()
                    + switch (called.outcome()) {
                        case Called.Answered<Address>(Address address) -> " in " + address.street();
                        case Called.Failed<Address>(String reason) -> " failed: " + reason;
                        case Called.TimedOut<Address> _ -> " timed out, from " + called.askedMs();
                    };
        }
    }

    private JobTester tester = new JobTester(Geocoding::new);

    private List<TestedCall<String>> ask(String key, String... values) {
        for (String value : values) {
            tester.send("alerts", key, value);
        }
        tester.advance(Duration.ofMillis(1));
        return tester.calls("geocode", TEXT);
    }

    private List<String> results() {
        tester.advance(Duration.ofMillis(10));
        return tester.output("located", TEXT, TEXT).stream().map(Emitted::value).toList();
    }

    @Test
    void eachOutcomeIsAResultAndLeavesNoState() {
        tester.advanceTo(7);
        var calls = ask("car", "a", "b", "c");
        assertThat(calls).extracting(TestedCall::value).containsExactly("a", "b", "c");
        calls.get(0).answer(ADDRESSES, new Address("High Street"));
        calls.get(1).fail("503");
        calls.get(2).timeOut();

        assertThat(results()).containsExactly("a in High Street", "b failed: 503", "c timed out, from 7");
        assertThat(tester.calls("geocode", TEXT)).isEmpty();
        assertThat(List.of("answered", "failed", "timed-out"))
                .allSatisfy(kind -> assertThat(tester.count("geocode." + kind)).isOne());
        tester.advance(Duration.ofSeconds(5));
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void aResultComesTwoMillisecondsAfterItsEnd() {
        ask("car", "a").getFirst().fail("x");
        tester.advance(Duration.ofMillis(2));
        assertThat(tester.output("located", TEXT, TEXT)).containsExactly(new Emitted<>("car", "a failed: x", 2));
    }

    @Test
    void aSlowCallHoldsUpOnlyItsOwnKey() {
        ask("car", "a", "b");
        var calls = ask("van", "c");
        calls.get(1).fail("second");
        calls.get(2).fail("other");
        assertThat(results()).containsExactly("c failed: other");

        tester.moveState();
        tester.advance(Duration.ofDays(7));
        calls.get(0).fail("first");
        assertThat(results()).containsExactly("c failed: other", "a failed: first", "b failed: second");
    }

    @Test
    void unorderedResultsComeAtOnce() {
        tester = new JobTester(Geocoding::new, Map.of("unordered", "1"));
        ask("car", "a", "b").get(1).fail("second");
        assertThat(results()).containsExactly("b failed: second");
    }

    @Test
    void aLongRunOfResultsKeepsItsOrder() {
        String[] values = IntStream.range(0, 150).mapToObj(Integer::toString).toArray(String[]::new);
        ask("car", values).reversed().forEach(call -> call.fail("x"));
        assertThat(results())
                .isEqualTo(IntStream.range(0, 150)
                        .mapToObj("%d failed: x"::formatted)
                        .toList());
    }

    @Test
    void onlyTheFirstEndingCounts() {
        var first = ask("car", "a").getFirst();
        first.answer(ADDRESSES, new Address("one"));
        first.answer(ADDRESSES, new Address("two"));
        assertThat(results()).containsExactly("a in one");

        ask("car", "a");
        first.answer(ADDRESSES, new Address("three"));
        assertThat(results()).containsExactly("a in one");
    }

    @Test
    void equalValuesHaveTheirOwnIdsWhichAreTheSameOnEveryRun() {
        ask("car", "a", "a");
        ask("van", "a");
        List<String> ids = ask("car", "a").stream().map(TestedCall::id).toList();
        assertThat(ids).hasSize(4).doesNotHaveDuplicates();

        tester = new JobTester(Geocoding::new);
        assertThat(ask("car", "a").getFirst().id()).isEqualTo(ids.getFirst());
    }

    @Test
    void aRejectedResultHoldsUpNothing() {
        ask("car", "bad", "b").forEach(call -> call.fail("x"));
        assertThat(results()).containsExactly("b failed: x");
        assertThat(tester.rejects()).hasSize(1);
        tester.advance(Duration.ofSeconds(5));
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void anUpgradeKeepsOpenCallsButNotAnotherOrder() {
        var call = ask("car", "a").getFirst();
        assertThatThrownBy(() -> tester.upgrade(Geocoding::new, Map.of("unordered", "1")))
                .hasMessageContaining("order");
        tester.upgrade(Geocoding::new, Map.of("timeout", "9"));
        call.answer(ADDRESSES, new Address("one"));
        assertThat(results()).containsExactly("a in one");
    }

    @Test
    void anErasedKeysOpenCallsHaveNoResult() {
        ask("car", "a", "b");
        var calls = ask("van", "c");
        calls.get(1).fail("waits for the first");
        tester.erase("car", TEXT);
        calls.get(0).fail("too late");
        calls.get(2).fail("other");
        ask("car", "d").getFirst().fail("new");
        assertThat(results()).containsExactly("c failed: other", "d failed: new");
        tester.advance(Duration.ofSeconds(5));
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void aStrangersRecordAmongTheAnswersIsRejected() {
        tester.sendBytes("geo.answers.geocode", new byte[] {1}, "hello".getBytes(UTF_8));
        assertThat(tester.rejects()).hasSize(1);
    }

    @Test
    void limitsAreChecked() {
        Service<String, String> service = Service.of(() -> (value, _) -> value, TEXT, Duration.ofSeconds(1));
        assertThatThrownBy(() -> service.inFlight(0)).hasMessageContaining("from 1 to 10,000");
        assertThatThrownBy(() -> service.inFlight(10_001)).hasMessageContaining("from 1 to 10,000");
        assertThatThrownBy(() -> service.retries(-1, Duration.ofSeconds(1))).hasMessageContaining("-1 retries");
        assertThatThrownBy(() -> tester.calls("other", TEXT)).hasMessageContaining("no call 'other'");
    }
}
