package dev.tidewater.fleet;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.testkit.ExchangeRecord;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.LaneTimes;
import dev.tidewater.testkit.LaterStages;
import dev.tidewater.testkit.Output;
import dev.tidewater.testkit.Partitioner;
import dev.tidewater.testkit.Reference;
import dev.tidewater.testkit.SourceLane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class GoldenTest {
    private static final Partitioner MURMUR2 = (key, lanes) -> Utils.toPositive(Utils.murmur2(key)) % lanes;

    private final List<Output> outputs = new ArrayList<>();

    @Test
    void theReferenceGivesTheGoldenOutputs() {
        Reference reference = runMerged();
        check();
        assertThat(outputs).allMatch(output -> reference.times().isDue(output.lane(), output.timeMs()));
    }

    @Test
    void theCheckNoticesALostOutput() {
        runMerged();
        outputs.removeLast();
        assertThatThrownBy(this::check).isInstanceOf(AssertionError.class);
    }

    @Test
    void lanesAndLaterStagesMayRunApart() {
        LaneTimes times = new LaneTimes(Golden.graph(), Golden.LANES);
        List<byte[]> sent = new ArrayList<>();
        for (Lane lane : times.sourceLanes()) {
            SourceLane source = new SourceLane(
                    Golden.graph(), lane, Golden.LANES, MURMUR2, outputs::add, record -> sent.add(record.toBytes()));
            Golden.input(lane.index()).forEach(source::accept);
            times.advance(lane, source.timeMs());
        }
        Collections.shuffle(sent, new Random(1));
        LaterStages later = new LaterStages(Golden.graph(), outputs::add);
        sent.forEach(bytes -> later.accept(ExchangeRecord.fromBytes(bytes)));
        later.advance(times);
        check();
    }

    private Reference runMerged() {
        Reference reference = new Reference(Golden.graph(), Golden.LANES, MURMUR2, outputs::add);
        reference.run(reference.times().sourceLanes().stream()
                .collect(toMap(lane -> lane, lane -> Golden.input(lane.index()).iterator())));
        return reference;
    }

    private void check() {
        Golden.check(topic -> outputs.stream()
                .filter(output -> output.topic().equals(topic))
                .map(output -> new Golden.Written(output.key(), output.value()))
                .toList());
    }
}
