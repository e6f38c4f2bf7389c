package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.broker.KafkaCalls.Quorum;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdStartTest {
    private static final Report EMPTY = new Report(null, false, null, LogEnd.NOTHING, 0, 0, Set.of());

    @TempDir
    Path dir;

    /// A broker that stopped so many seconds into its cluster's life.
    private static Report stoppedAt(int second) {
        return new Report("ours", false, null, new LogEnd(2L * second, 1, 1, second * 1_000L), 0, 1, Set.of());
    }

    private static Report running(Report report) {
        return new Report(
                report.clusterId(),
                true,
                report.lack(),
                report.metadata(),
                report.stalledAt(),
                report.election(),
                report.waived());
    }

    private static Report waiving(Report report, Integer... brokers) {
        return new Report(
                report.clusterId(),
                report.running(),
                report.lack(),
                report.metadata(),
                report.stalledAt(),
                report.election(),
                Set.of(brokers));
    }

    private static ColdStart.Go decide(int self, Map<Integer, Report> heard) throws NotYet {
        return ColdStart.decide(self, 3, new TreeMap<>(heard));
    }

    private static List<Integer> starters(Map<Integer, Report> heard) {
        return new TreeMap<>(heard)
                .entrySet().stream()
                        .filter(each -> !each.getValue().running() && mayStart(each.getKey(), heard))
                        .map(Map.Entry::getKey)
                        .toList();
    }

    private static boolean mayStart(int self, Map<Integer, Report> heard) {
        try {
            decide(self, heard);
            return true;
        } catch (NotYet e) {
            return false;
        }
    }

    @Test
    void whateverTheDisksTwoComeToRunAndNoTwoOfThemAreBehind() {
        List<Report> disks = List.of(EMPTY, stoppedAt(10), stoppedAt(99), stoppedAt(100));
        List<Report> states = new ArrayList<>(disks);
        disks.stream().skip(1).map(ColdStartTest::running).forEach(states::add);
        for (Report a : states) {
            for (Report b : states) {
                for (Report c : states) {
                    long empty = Stream.of(a, b, c).filter(EMPTY::equals).count();
                    boolean someEmpty = empty == 1 || empty == 2;
                    if (someEmpty) {
                        assertThat(starters(Map.of(0, a, 1, b, 2, c))).isEmpty();
                    }
                    boolean oneLatest = Stream.of(a, b, c)
                                    .filter(each -> each.metadata().offset() > 100)
                                    .count()
                            == 1;
                    if (oneLatest) {
                        assertThat(starters(Map.of(0, a, 1, b, 2, c))).isEmpty();
                    }
                    check(Map.of(0, someEmpty || oneLatest ? waiving(a, 0, 1, 2) : a, 1, b, 2, c));
                }
            }
        }
    }

    private static void check(Map<Integer, Report> heard) {
        long longest = heard.values().stream()
                .mapToLong(report -> report.metadata().offset())
                .max()
                .orElseThrow();
        List<Integer> starters = starters(heard);
        List<Report> before = heard.values().stream().filter(Report::running).toList();
        List<Report> after = new ArrayList<>(before);
        starters.forEach(id -> after.add(heard.get(id)));
        if (longest == 0) {
            assertThat(starters).containsExactly(0);
        } else if (before.size() < 2) {
            assertThat(after).as("%s", heard).hasSizeGreaterThanOrEqualTo(2);
            assertThat(after)
                    .as("%s", heard)
                    .filteredOn(report -> report.metadata().offset() < longest)
                    .hasSizeLessThanOrEqualTo(1);
        } else {
            assertThat(starters).as("%s", heard).isEmpty();
        }
    }

    /// Broker 2 stopped at second 30, and the others went on until second 100.
    @Test
    void twoBadDisksBesideALaggingThirdWait() {
        for (Report second : List.of(EMPTY, stoppedAt(10), stoppedAt(45))) {
            for (int oldAt : List.of(20, 60)) {
                assertThat(starters(Map.of(0, stoppedAt(oldAt), 1, second, 2, stoppedAt(30))))
                        .isEmpty();
            }
        }
        assertThatThrownBy(() -> decide(0, Map.of(0, stoppedAt(60), 1, EMPTY, 2, stoppedAt(30))))
                .hasMessageContainingAll("Only broker 0", "go-on-without 1 2'")
                .hasMessageNotContaining("disk of broker 2");
        assertThat(starters(Map.of(0, stoppedAt(100), 1, stoppedAt(100), 2, stoppedAt(30))))
                .containsExactly(0, 1);
    }

    @Test
    void aBrokerThatRunsAndDoesNotFetchIsNotToBeGivenUp() {
        assertThatThrownBy(
                        () -> decide(2, Map.of(0, running(stoppedAt(30)), 1, running(stoppedAt(60)), 2, stoppedAt(30))))
                .hasMessageContaining("restart brokers [0]")
                .hasMessageNotContaining("go-on-without");
    }

    @Test
    void aLeadersFirstRecordAfterALongStopIsNoSignOfOldDisks() {
        Report elected = new Report("ours", false, null, new LogEnd(201, 2, 2, 9_000_000), 0, 2, Set.of());
        assertThat(starters(Map.of(0, elected, 1, stoppedAt(100), 2, stoppedAt(100))))
                .containsExactly(0, 1);
    }

    /// With a fetch timeout of 6 s, a leader appends for 9 s after it has lost both followers.
    @Test
    void whatALeaderAppendedWithoutAQuorumIsNoSignOfOldDisks() throws IOException {
        assertThat(starters(Map.of(0, leader(109, 100, 108), 1, stoppedAt(100), 2, stoppedAt(100))))
                .as("the brokers that start on three sound disks")
                .containsExactly(0, 1);
    }

    @Test
    @KnownBug(id = "logs-5", failsWith = "the brokers that start on three sound disks")
    void soundDisksStartThoughTheLeaderNeverNotedItsStall() {
        assertThat(starters(Map.of(0, stoppedAt(109), 1, stoppedAt(100), 2, stoppedAt(100))))
                .as("the brokers that start on three sound disks")
                .isNotEmpty();
    }

    @Test
    void aStallExcusesOnlyWhatWasSeenToBeUncommitted() throws IOException {
        Report lagging = stoppedAt(30);
        assertThat(starters(Map.of(0, leader(109, 100, 108), 1, stoppedAt(99), 2, lagging)))
                .as("a disk that lacks a committed record")
                .isEmpty();
        assertThat(starters(Map.of(0, leader(115, 100, 108), 1, stoppedAt(100), 2, lagging)))
                .as("a log that goes on beyond the note")
                .isEmpty();
        Report otherEpoch = new Report("ours", false, null, new LogEnd(200, 0, 0, 100_000), 0, 1, Set.of());
        assertThat(starters(Map.of(0, leader(109, 100, 108), 1, otherEpoch, 2, lagging)))
                .as("a disk with another leader's records")
                .isEmpty();
    }

    @Test
    void aStallEndsWithACommitOrALaterEpoch(@TempDir Path own) throws IOException {
        Disk disk = new Disk(List.of(own), own);
        Stall stall = new Stall(disk);
        stall.observe(quorum(100, 101));
        stall.observe(quorum(100, 108));
        stall.observe(Optional.empty());
        assertThat(Stall.at(disk, stoppedAt(109).metadata())).isEqualTo(200);
        assertThat(Stall.at(disk, new LogEnd(218, 2, 2, 109_000))).isZero();
        stall.observe(quorum(109, 109));
        assertThat(Stall.at(disk, stoppedAt(109).metadata())).isZero();
    }

    /// It had committed up to `stalled`, when it was last seen to lead.
    private Report leader(int stopped, int stalled, int lastSeen) throws IOException {
        Disk disk = new Disk(List.of(dir), dir);
        Stall stall = new Stall(disk);
        for (int second = stalled; second <= lastSeen; second++) {
            stall.observe(quorum(stalled, second));
        }
        LogEnd end = stoppedAt(stopped).metadata();
        return new Report("ours", false, null, end, Stall.at(disk, end), 1, Set.of());
    }

    private static Optional<Quorum> quorum(int committedSecond, int second) {
        return Optional.of(new Quorum(0, 1, 2L * committedSecond, Map.of(0, 2L * second)));
    }

    @Test
    void anEmptyDiskTakesTheClustersId() throws NotYet {
        assertThat(decide(0, Map.of(0, EMPTY, 1, EMPTY, 2, waiving(stoppedAt(9), 0, 1)))
                        .clusterId())
                .contains("ours");
    }

    @Test
    void aBrokerAloneWaits() {
        assertThatThrownBy(() -> decide(1, Map.of(1, stoppedAt(9)))).hasMessageContaining("[0, 2] do not answer");
        assertThat(starters(Map.of(0, EMPTY, 1, EMPTY))).isEmpty();
    }

    @Test
    void twoWaitForTheThirdThoughTheyStoppedTogether() {
        assertThatThrownBy(() -> decide(0, Map.of(0, stoppedAt(100), 2, stoppedAt(100))))
                .hasMessageContainingAll("[1] do not answer", "go-on-without 1'");
        assertThat(starters(Map.of(0, stoppedAt(99), 2, running(stoppedAt(100)))))
                .isEmpty();
    }

    @Test
    void anOperatorCanHaveTwoGoOnButNeitherOneNorANewCluster() {
        assertThat(starters(Map.of(0, waiving(stoppedAt(80), 1), 2, stoppedAt(100))))
                .containsExactly(0, 2);
        assertThat(starters(Map.of(0, waiving(stoppedAt(80), 1, 2)))).isEmpty();
        assertThat(starters(Map.of(0, waiving(EMPTY, 0, 1, 2), 1, EMPTY))).isEmpty();
    }

    @Test
    void anotherClustersDiskDoesNotCount() {
        Report stranger = new Report("theirs", false, null, stoppedAt(500).metadata(), 0, 1, Set.of());
        Map<Integer, Report> heard = Map.of(0, stranger, 1, stoppedAt(9), 2, stoppedAt(9));
        heard.keySet()
                .forEach(id -> assertThatThrownBy(() -> decide(id, heard)).hasMessageContaining("different clusters"));
        assertThat(starters(Map.of(0, stranger, 1, EMPTY, 2, stoppedAt(9)))).isEmpty();
    }

    @Test
    void ofTwoBrokersAnEmptyOneWaitsForTheOtherAndJoinsItsCluster() throws NotYet {
        var two = LocalBroker.endpoints("127.0.0.1", 2, 9092, 9192);
        Properties settings = new Properties();
        settings.putAll(new LocalBroker(0, two, Path.of("unused"), 2, Map.of()).properties());
        int voters = Members.of(settings).voters();
        assertThatThrownBy(() -> ColdStart.decide(0, voters, new TreeMap<>(Map.of(0, EMPTY))))
                .hasMessageContaining("[1] do not answer");
        assertThatThrownBy(() -> ColdStart.decide(0, voters, new TreeMap<>(Map.of(0, EMPTY, 1, running(stoppedAt(9))))))
                .hasMessageContaining("go-on-without 0'");
        assertThat(ColdStart.decide(0, voters, new TreeMap<>(Map.of(0, waiving(EMPTY, 0), 1, running(stoppedAt(9)))))
                        .clusterId())
                .contains("ours");
    }

    @Test
    void controllersWithEmptyDisksWaitIfAFourthBrokerRemembersMore() {
        assertThat(starters(Map.of(0, EMPTY, 1, EMPTY, 2, EMPTY, 3, stoppedAt(60))))
                .isEmpty();
    }
}
