package dev.tidewater.core.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord.Delivered;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackedCutsTest {
    private static final BinSet BINS = BinSet.of(3, 4);
    private static final Cut PLAIN = new Cut(300, List.of(1L), List.of(-1));
    private static final Cut FULL = new Cut(
            1L << 41,
            List.of(0L, 1L << 40),
            List.of(7, 0),
            List.of(new Cut.Witness(1, 9, -5, 8)),
            List.of(6L),
            true,
            2);
    private static final Released RELEASED = new Released(2, BINS, 300, List.of(PLAIN, FULL));

    @Test
    void aReleaseAndItsDeliveryComeBackWhole() {
        for (LedgerRecord record :
                List.of(RELEASED.packedFor(Formats.SEVENTH), new Delivered(2, BINS, RELEASED.cuts()))) {
            assertThat(Json.write(record)).asString(UTF_8).doesNotContain("ordinals");
            assertThat(Json.read(Json.write(record), LedgerRecord.class)).isEqualTo(record);
            assertThat(((Versioned) record).format()).isEqualTo(Formats.SEVENTH);
        }
    }

    @Test
    void aLedgerOfAnEarlierFormatGetsObjects() {
        Released plain = RELEASED.packedFor(Formats.SIXTH);

        assertThat(plain.format()).isEqualTo(Formats.FIRST);
        assertThat(Json.write(plain)).asString(UTF_8).contains("\"cuts\":[{\"timeMs\":300,");
        assertThat(Json.read(Json.write(plain), LedgerRecord.class)).isEqualTo(RELEASED);
    }

    @Test
    void theBytesAreAsDocumented() {
        assertThat(new PackedCuts(List.of(PLAIN)).toBytes()).asHexString().isEqualTo("AC02010101FFFFFFFF00000000");
    }
}
