package dev.tidewater.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidewater.api.Flow;
import dev.tidewater.core.log.Slice;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.fleet.proto.Telemetry;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.Reference;
import dev.tidewater.tools.Unchecked;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LaneTrafficTest {
    private static final long START_US = 1_700_000_000_000_000L;

    private record Sent(int partition, String key, Telemetry event) {}

    private static Traffic traffic(long seed, Shape... shapes) {
        return new Traffic(seed, 400, 10, 3, Set.of(shapes));
    }

    private static LaneTraffic.Records into(List<Sent> sent) {
        return (partition, key, value) -> sent.add(new Sent(
                partition,
                new String(key.toArray(), UTF_8),
                Unchecked.get(() -> Telemetry.parseFrom(value.toArray()))));
    }

    private static List<Sent> send(LaneTraffic lane, int events) {
        List<Sent> sent = new ArrayList<>();
        for (int i = 0; i < events; i++) {
            lane.sendNext(START_US + i * 1000L, into(sent));
        }
        return sent;
    }

    private static int home(byte[] key, int lanes) {
        return Utils.toPositive(Utils.murmur2(key)) % lanes;
    }

    @Test
    void aLaneSendsTheSameWhicheverShardHasIt() {
        List<Sent> alone = send(LaneTraffic.of(traffic(7), 4, List.of(2)).getFirst(), 1000);

        assertThat(send(LaneTraffic.of(traffic(7), 4, List.of(0, 1, 2, 3)).get(2), 1000))
                .isEqualTo(alone);
        assertThat(send(LaneTraffic.of(traffic(8), 4, List.of(2)).getFirst(), 1000))
                .isNotEqualTo(alone);
        assertThat(alone)
                .allSatisfy(sent -> assertThat(sent.partition())
                        .isEqualTo(2)
                        .isEqualTo(home(sent.key().getBytes(UTF_8), 4)));
    }

    @Test
    void vehiclesAreUnevenAndOneEventInAHundredIsLate() {
        List<Sent> sent = send(LaneTraffic.of(traffic(1), 1, List.of(0)).getFirst(), 100_000);

        Map<String, Long> counts = sent.stream().collect(groupingBy(Sent::key, counting()));
        assertThat(counts).hasSize(400);
        assertThat(Collections.max(counts.values())).isCloseTo(100_000L / 20, withinPercentage(10));
        assertThat(sent.stream()
                        .filter(each ->
                                each.event().getDeviceTimeMs() < each.event().getSentUs() / 1000)
                        .count())
                .isCloseTo(1000L, withinPercentage(15));
    }

    @Test
    void theLanesRatesAddUpAlsoWithAHotKey() {
        double rate = LaneTraffic.of(traffic(1, Shape.HOT_KEY), 4, List.of(0, 1, 2, 3)).stream()
                .mapToDouble(lane -> 1e6
                        / DoubleStream.generate(() -> lane.nextGapUs(5000))
                                .limit(50_000)
                                .average()
                                .orElseThrow())
                .sum();

        assertThat(rate).isCloseTo(5000, withinPercentage(2));
    }

    @Test
    void thePrefillVisitsEachCellOfEachVehicleOnce() {
        LaneTraffic lane = LaneTraffic.of(traffic(1), 1, List.of(0)).getFirst();
        List<Sent> sent = new ArrayList<>();
        for (long index = 0; index < lane.prefillEvents(); index++) {
            lane.sendPrefill(index, START_US, into(sent));
        }

        assertThat(sent.stream()
                        .map(each -> List.of(
                                each.key(),
                                Math.floorDiv(each.event().getLatE6(), 50_000),
                                Math.floorDiv(each.event().getLonE6(), 50_000))))
                .hasSize(1200)
                .doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @EnumSource(Shape.class)
    void theJobScoresExactlyTheEventsThatAreCountedAsDue(Shape shape) {
        Map<String, Long> outputs = new HashMap<>(Map.of("fleet.rejects", 0L));
        Reference reference = new Reference(
                Flow.graphOf(new FleetJob(), Map.of()),
                1,
                LaneTrafficTest::home,
                output -> outputs.merge(output.topic(), 1L, Long::sum));
        LaneTraffic lane = LaneTraffic.of(new Traffic(1, 40, 10, 3, Set.of(shape)), 1, List.of(0))
                .getFirst();
        for (int i = 0; i < 10_000; i++) {
            int offset = i;
            long dueUs = START_US + i * 1000L;
            lane.sendNext(
                    dueUs,
                    (_, key, value) -> reference.accept(
                            new Lane(0, 0), Input.event(offset, dueUs / 1000, bytes(key), bytes(value))));
        }

        assertThat(outputs.get("fleet.scores")).isEqualTo(lane.scoresDue());
        assertThat(outputs.get("fleet.rejects") > 0).isEqualTo(shape == Shape.BAD_RECORDS);
        assertThat(outputs.get("fleet.alerts")).isBetween(10L, 80L);
    }

    private static byte[] bytes(Slice slice) {
        return slice.isNull() ? null : slice.toArray();
    }
}
