package dev.tidewater.tools.chaos;

import static dev.tidewater.fleet.FleetJob.REJECTS;
import static dev.tidewater.fleet.FleetJob.SCORES;
import static dev.tidewater.fleet.FleetJob.TELEMETRY;
import static dev.tidewater.tools.chaos.Fleet.event;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.tidewater.fleet.proto.Score;
import dev.tidewater.tools.verify.Finding;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// Faults of users whose producers place records in other lanes than the Java client's, from the job's first record on.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MisplacedRecordsTest {
    /// A batch of one record with a short key takes this much besides its value.
    private static final int LARGEST_VALUE = (1 << 20) - 100;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static Fleet fleet;

    @BeforeAll
    static void start() {
        fleet = new Fleet(dir);
    }

    @AfterAll
    static void stop() {
        fleet.close();
    }

    @Test
    @Order(1)
    void aVehicleThatTwoPartitionersDisagreeOnHasOneState() throws InterruptedException {
        sendByBothRules(fleet);
        fleet.verify();
    }

    /// Their times are the known issue core-1, which `StraysTest` shows.
    @Test
    @Order(3)
    void soItHasIfTheyBeginToOnceTheSourceNoLongerWaits(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path other)
            throws InterruptedException {
        try (Fleet proven = new Fleet(other)) {
            for (int seq = 1; seq <= 60; seq++) {
                proven.send("placed", event(seq));
                Thread.sleep(100);
            }
            proven.await(SCORES, "placed", 60);

            sendByBothRules(proven);

            assertThat(proven.findings()).allMatch(finding -> finding.kind() == Finding.Kind.MISTIMED);
        }
    }

    private static void sendByBothRules(Fleet fleet) {
        String vehicle = IntStream.range(0, 100)
                .mapToObj(n -> "mixed-" + n)
                .filter(name -> librdkafkaLane(name) != fleet.laneOf(name))
                .findFirst()
                .orElseThrow();
        for (int seq = 0; seq < 10; seq++) {
            sendTo(fleet, librdkafkaLane(vehicle), vehicle, event(seq).build().toByteArray());
            fleet.send(vehicle, event(seq));
        }

        assertThat(fleet.await(SCORES, vehicle, 20, Score.parser()))
                .extracting(Score::getCount)
                .isEqualTo(LongStream.rangeClosed(1, 20).boxed().toList());
    }

    /// Its default, `consistent_random`, takes the key's CRC32.
    private static int librdkafkaLane(String vehicle) {
        CRC32 crc = new CRC32();
        crc.update(vehicle.getBytes(UTF_8));
        return (int) (crc.getValue() % Fleet.LANES);
    }

    @Test
    @Order(2)
    void recordsThatThrowOrAreAsLargeAsKafkaAllowsAreRejectedOnceAndHarmNoOwner() throws InterruptedException {
        int tenures = fleet.operator.owners(true).size();
        byte[] rubbish = new byte[LARGEST_VALUE];
        Arrays.fill(rubbish, (byte) 0xff);
        fleet.send("bad", event(1));
        fleet.send("bad", event(2).setSignals(0, 5_000));
        sendTo(fleet, fleet.laneOf("bad"), "bad", rubbish);
        sendTo(fleet, (fleet.laneOf("bad") + 1) % Fleet.LANES, "bad", rubbish);
        fleet.send("bad", event(3));

        assertThat(fleet.await(REJECTS, "bad", 3))
                .hasSize(3)
                .filteredOn(reject -> Arrays.equals(reject.value(), rubbish))
                .hasSize(2);
        assertThat(fleet.await(SCORES, "bad", 2, Score.parser()))
                .extracting(Score::getSeq, Score::getCount)
                .containsExactly(tuple(1L, 1L), tuple(3L, 2L));
        assertThat(fleet.operator.owners(true)).hasSize(tenures);
        fleet.verify();
    }

    private static void sendTo(Fleet fleet, int lane, String vehicle, byte[] value) {
        Fleet.send(fleet.producer, new ProducerRecord<>(TELEMETRY, lane, vehicle.getBytes(UTF_8), value));
    }
}
