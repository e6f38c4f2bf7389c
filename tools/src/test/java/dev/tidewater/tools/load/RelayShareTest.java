package dev.tidewater.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import dev.tidewater.tools.Shard;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayShareTest {
    @ParameterizedTest
    @CsvSource({"1, 3", "8, 2", "50, 16", "3, 7"})
    void oneRelayThatReadsItsLaneCopiesEachKey(int relays, int lanes) {
        List<RelayShare> shares = IntStream.range(0, relays)
                .mapToObj(index -> new RelayShare(new Shard(index, relays), lanes))
                .toList();
        for (int i = 0; i < 2000; i++) {
            int lane = i % lanes;
            Slice key = Slice.of(("vehicle-" + i).getBytes(UTF_8));
            assertThat(shares.stream().filter(share -> share.has(lane, key)))
                    .singleElement()
                    .matches(share -> share.lanes().contains(lane));
        }
    }

    @Test
    void aRelayReadsOneLaneWhereLanesDivideTheRelays() {
        assertThat(new RelayShare(new Shard(7, 400), 100).lanes()).containsExactly(1);
        assertThat(new RelayShare(new Shard(8, 400), 100).lanes()).containsExactly(2);
    }
}
