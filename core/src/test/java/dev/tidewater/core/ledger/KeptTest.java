package dev.tidewater.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ExchangeValue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// Bin 2 of the first stage keeps its checkpoint of the time 100. Only a block's first totals list their bins.
class KeptTest {
    private final Kept kept =
            new Kept(List.of(), 0, Map.of(), List.of(new Kept.Sent(0, BinSet.of(2), 100, 7)), true, Map.of());

    @Test
    void aKeptBinsTotalIsSparedThoughItListsNoBin() {
        assertThat(spares(kept, new Block(0, 0, 4), 100)).isTrue();
    }

    @Test
    void thoseThatAreSentAgainAreNot() {
        assertThat(spares(kept, new Block(0, 0, 4), 101)).isFalse();
        assertThat(spares(kept, new Block(0, 0, 2), 100)).isFalse();
        assertThat(spares(kept, new Block(1, 0, 4), 100)).isFalse();
    }

    @Test
    void aRollbackOfTheFifthFormatReplaysAsItDid() {
        assertThat(spares(kept.in(Formats.FIFTH), new Block(0, 0, 4), 100)).isFalse();
    }

    private static boolean spares(Kept kept, Block block, long timeMs) {
        Slice key = Slice.of(new byte[1]);
        ByteWriter cause = new ByteWriter();
        block.writeCause(cause, key);
        ByteWriter total = new ByteWriter();
        ExchangeValue.writeHead(total, ExchangeValue.TOTAL, timeMs, new Slice().set(cause));
        return kept.spares(new MemoryLog.Stored(5, 0, key, new Slice().set(total), Map.of()), new Offsets(0, 10));
    }
}
