package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Beat;
import dev.tidewater.core.log.Cost;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Its limits are upper ones, which a slow machine only makes easier to keep.
@Tag("slow")
class BeatTest extends OnSharedBrokers {
    /// A writer's own part of the 330 requests a second that it may cause among 400. Replicas, producers and consumers
    /// have the rest.
    private static final int MOST_PER_SECOND = 240;

    /// Time is stretched, or a busy machine would keep the limit with no beat at all.
    private static final int STRETCH = 10;

    private static final int EVENTS = 5_000;

    @Test
    void oneOfFourHundredWritersKeepsToItsRequests() {
        Partition input = rig.partition();
        Partition output = rig.partition();
        KafkaLog load = rig.open();
        KafkaLog log = rig.open();
        log.keep(new Beat(STRETCH * Beat.of(400).lengthMs()));
        List<Appender> exchange = rig.partitions(12).stream().map(log::appender).toList();
        exchange.forEach(Appender::gather);
        Appender scores = log.appender(output);
        scores.keepApart();
        LogReader events = log.read(input, 0, Isolation.COMMITTED);
        long startNs = System.nanoTime();

        rig.await(() -> {
            if (load.appender(input).appended() < EVENTS) {
                Rig.append(
                        load.appender(input), Long.toString(load.appender(input).appended()));
            }
            LogRecord event;
            for (int slice = 0; slice < 8 && (event = events.peek()) != null; slice++, events.advance()) {
                scores.append(event.key(), event.value());
                exchange.get((int) (event.offset() % exchange.size())).append(event.key(), event.value());
            }
            return scores.acknowledged() == EVENTS;
        });

        long tenths = Math.ceilDiv(System.nanoTime() - startNs, STRETCH * 100 * MS) + 1;
        Map<Cost, Long> costs = log.takeCosts();
        assertThat(costs.getOrDefault(Cost.FETCH, 0L) + costs.getOrDefault(Cost.APPEND, 0L))
                .isBetween(2L, tenths * MOST_PER_SECOND / 10);
        assertThat(rig.readAll(load, output, 0)).isEqualTo(Rig.numbers(EVENTS));
    }

    @Test
    void logsThatWereOpenedApartShareTheirBeats() {
        Cadence early = new Cadence(MS);
        Cadence late = new Cadence(MS);
        early.keep(Beat.of(400), 1_003 * MS);
        late.keep(Beat.of(400), 1_057 * MS);

        assertThat(1_003 * MS + early.fetchAfter(59 * MS)).isEqualTo(1_070 * MS);
        assertThat(1_057 * MS + late.fetchAfter(3 * MS)).isEqualTo(1_070 * MS);
        assertThat(1_003 * MS + early.trickleAfter(0, 4 * MS)).isEqualTo(1_100 * MS);
        assertThat(1_057 * MS + late.trickleAfter(40 * MS, 9 * MS)).isEqualTo(1_100 * MS);
    }
}
