package dev.tidewater.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.TableTime;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import dev.tidewater.internal.graph.Rules;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class KeyedTableTest {
    private static final Codec<String> TEXT = Codecs.strings();

    private record Enriching(String name, TableTime time) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var fleets = flow.keyedTable("fleets", TEXT, TEXT, time);
            var trips =
                    flow.bridge("trips", TEXT, TEXT, BridgeTime.ownTimestamps(Duration.ZERO, BridgeTime.Late.REJECT));
            flow.leftJoin("all", trips.byKey(TEXT), fleets, (trip, fleet) -> trip + " " + fleet)
                    .sink("all", TEXT);
            flow.join(params.text("join", "known"), trips.byKey(TEXT), fleets, (trip, fleet) -> trip + " " + fleet)
                    .sink(params.text("join", "known"), TEXT);
        }
    }

    private static JobTester tester(TableTime time) {
        return new JobTester(() -> new Enriching("job", time));
    }

    private static List<String> output(JobTester tester, String topic) {
        return tester.output(topic, TEXT, TEXT).stream().map(Emitted::value).toList();
    }

    private static JobTester afterHistory(TableTime time) {
        JobTester tester = tester(time);
        tester.send("trips", "van", "first", 0);
        tester.send("trips", "van", "second", 20_000);
        tester.send("fleets", "van", "north", 10_000);
        tester.send("fleets", "van", "south", 30_000);
        tester.advanceTo(60_000);
        return tester;
    }

    @Test
    void aTableThatIsLoadedFirstGivesOldEventsItsNewestRows() {
        assertThat(output(afterHistory(TableTime.loadedFirst()), "all")).containsExactly("first south", "second south");
    }

    @Test
    void anUpgradeLeavesNoJoinWithoutItsRows() {
        JobTester tester = afterHistory(TableTime.loadedFirst());
        Supplier<Job> job = () -> new Enriching("job", TableTime.loadedFirst());

        assertThatThrownBy(() -> tester.upgrade(job, Map.of("join", "added"), "known"))
                .hasMessageContainingAll("'added' would lack the rows", "savepoint --final");
        assertThatThrownBy(() -> tester.upgrade(job, Map.of(), "all"))
                .hasMessageContaining("'all' would lack the rows");
        assertThatThrownBy(() -> tester.upgrade(job, Map.of(), "all/row"))
                .hasMessageContaining("takes only these for this job: all, known");
        tester.upgrade(job);
        tester.send("trips", "van", "third");
        tester.advanceTo(70_000);
        assertThat(output(tester, "all")).endsWith("third south");
    }

    @Test
    void aJoinOfTheFifthRulesKeepsItsRowsInAnUpgrade() {
        Job job = new Enriching("job", TableTime.loadedFirst());
        Graph old = Rules.during(Rules.FIFTH, () -> Flow.graphOf(job, Map.of()));
        GraphChange change = new GraphChange(old, Flow.graphOf(job, Map.of()), Set.of());

        assertThat(old.rules()).isEqualTo(Rules.FIFTH);
        assertThat(change.refusal(Set::of)).isEmpty();
    }

    @Test
    void withHistoryAnOldEventFindsTheRowOfItsTime() {
        JobTester tester = afterHistory(TableTime.withHistory());

        assertThat(output(tester, "all")).containsExactly("first null", "second north");
        assertThat(output(tester, "known")).containsExactly("second north");
    }

    @Test
    void aDeletionCountsASecondLaterAndNoEventWaitsForTheTable() {
        JobTester tester = tester(TableTime.loadedFirst());
        tester.send("fleets", "van", "north");
        tester.advanceTo(5_000);
        tester.delete("fleets", "van");
        tester.advanceTo(5_999);
        tester.send("trips", "van", "before");
        tester.advanceTo(6_000);
        tester.send("trips", "van", "after");
        tester.advanceTo(6_002);

        assertThat(output(tester, "all")).containsExactly("before north", "after null");
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void withoutDelayAnEventWaitsForAChangeThatIsOnItsWay() {
        JobTester tester = tester(TableTime.loadedFirst().withoutDelay(Duration.ofSeconds(2)));
        tester.advanceTo(5_000);
        tester.send("trips", "van", "trip");
        tester.advanceTo(6_900);
        tester.send("fleets", "van", "north", 4_999);
        assertThat(output(tester, "all")).isEmpty();

        tester.advanceTo(7_002);
        assertThat(output(tester, "all")).containsExactly("trip north");
    }

    @Test
    void anUpgradeCannotChangeTheDelay() {
        JobTester tester = afterHistory(TableTime.loadedFirst());
        TableTime prompt = TableTime.loadedFirst().withoutDelay(Duration.ofMillis(250));

        assertThatThrownBy(() -> tester.upgrade(() -> new Enriching("job", prompt)))
                .hasMessageContaining("fleets would have another delay");
    }

    @Test
    void aChangeFromASlowerClockStillReplacesTheOneBefore() {
        JobTester tester = tester(TableTime.loadedFirst());
        tester.advanceTo(5_000);
        tester.send("fleets", "van", "north", 5_000);
        tester.send("fleets", "van", "south", 4_900);
        tester.advanceTo(9_000);
        tester.send("trips", "van", "trip");
        tester.advanceTo(10_000);

        assertThat(output(tester, "all")).containsExactly("trip south");
    }

    @Test
    void soDoesOneAfterAClockThatIsFarAhead() {
        JobTester tester = tester(TableTime.loadedFirst());
        tester.advanceTo(5_000);
        tester.send("fleets", "van", "north", 25_000);
        tester.send("fleets", "van", "south", 5_000);

        assertThat(answersAMinuteIn(tester)).containsExactly("trip south");
    }

    @Test
    void noEventGetsARowThatAnUnreadableChangeHasReplaced() {
        JobTester tester = tester(TableTime.loadedFirst());
        tester.send("fleets", "van", "north");
        tester.advanceTo(5_000);
        tester.sendBytes("fleets", "van".getBytes(UTF_8), new byte[] {(byte) 0xff});

        assertThat(answersAMinuteIn(tester)).isEmpty();
        tester.send("trips", "van", "another");
        tester.advanceTo(62_000);
        assertThat(tester.rejects().toString()).contains("the key's row is not known");

        tester.send("fleets", "van", "south");
        tester.advanceTo(64_000);
        tester.send("trips", "van", "mended");
        tester.delete("fleets", "van");
        tester.advanceTo(66_000);
        tester.send("trips", "van", "deleted");
        tester.advanceTo(67_000);
        assertThat(output(tester, "all")).containsExactly("mended south", "deleted null");
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void aDeletionOutlastsTheRowThatItHasOvertakenAndLeavesNoState() {
        JobTester tester = tester(TableTime.withHistory());
        tester.send("fleets", "van", "north", 50_000);
        tester.delete("fleets", "van");

        assertThat(answersAMinuteIn(tester)).containsExactly("trip null");
        assertThat(tester.stateSize()).isZero();
    }

    private static List<String> answersAMinuteIn(JobTester tester) {
        tester.advanceTo(60_000);
        tester.send("trips", "van", "trip");
        tester.advanceTo(61_000);
        var _ = tester.rejects();
        return output(tester, "all");
    }
}
