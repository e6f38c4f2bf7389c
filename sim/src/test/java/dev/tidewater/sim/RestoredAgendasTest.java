package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.core.restore.Allowances;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A savepoint holds records that wait for their time, and the restored job's lanes have none of them.
class RestoredAgendasTest {
    private static final int RECORDS = 3_000;

    @Test
    void aLaterStageWaitsForThemToo() throws IOException {
        BridgeTime own = BridgeTime.ownTimestamps(Duration.ofSeconds(1), BridgeTime.Late.REJECT);
        try (Shop shop =
                new Shop(1, flow -> flow.bridge("in", TEXT, TEXT, own).keyBy("again", _ -> "all", TEXT, TEXT))) {
            long dueMs = shop.scheduler.wallMs() + 60_000;
            IntStream.rangeClosed(1, RECORDS).forEach(i -> shop.send(shop.kafka(), "in", "v" + i, dueMs + i / 1_000));
            shop.pass(5);
            shop.restore(shop.stop(), shop.kafka(), Allowances.NONE);
            assertThat(Shop.read(shop.kafka(), "out")).isEmpty();
            shop.pass(40);

            List<String> expected = IntStream.rangeClosed(1, RECORDS)
                    .mapToObj(i -> "v" + i + " " + i)
                    .toList();
            assertThat(Shop.read(shop.kafka(), "out")).isEqualTo(expected);
        }
    }
}
