package dev.tidewater.node.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.Relayed;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.Frontier;
import dev.tidewater.core.message.WorkerMessage.Frontiers;
import dev.tidewater.core.message.WorkerMessage.Order;
import dev.tidewater.core.message.WorkerMessage.Want;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SourceOrder;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class FrontierFramesTest {
    static final Frontiers REPORT = new Frontiers(
            List.of(new Frontier(2, new LaneId(0, 3), BinSet.parse("4-6"), 300, 5)),
            List.of(new Want(1, 8), new Want(2, 9)),
            7L,
            List.of(new Order(new LaneId(0, 3), new SourceOrder(SourceOrder.Mode.WAITING, 10, 11))),
            List.of(),
            null,
            null);

    @Test
    void aReportHasTheBytesThatTheFormatsPageGives() {
        byte[] bytes =
                HexFormat.of().parseHex("0107" + "01020003" + "04342d36" + "ac0205" + "0201080209" + "010003020a0b");

        assertThat(FrontierFrames.write(REPORT)).isEqualTo(bytes);
        assertThat(FrontierFrames.read(bytes)).isEqualTo(REPORT);
        assertThat(FrontierFrames.isOne(bytes)).isTrue();
        assertThat(FrontierFrames.isOne(Json.write(REPORT))).isFalse();
    }

    @Test
    void relayedRecordsFollowAllElseAndSurviveJsonToo() {
        Relayed.Copy copy = new Relayed.Copy(
                new LaneId(0, 3),
                new LaneId(2, 1),
                5,
                Slice.of(new byte[] {10}),
                Slice.of(new byte[] {11}),
                Slice.of(new byte[] {12}));
        Frontiers report =
                new Frontiers(List.of(), List.of(), 7L, List.of(), List.of(), new Relayed(9, 8, List.of(copy)), null);
        byte[] bytes = HexFormat.of().parseHex("0107000000" + "090801" + "0003020105" + "020a020b020c");

        assertThat(FrontierFrames.write(report)).isEqualTo(bytes);
        assertThat(List.of(FrontierFrames.read(bytes), Json.read(Json.write(report), WorkerMessage.class)))
                .allSatisfy(read -> assertThat(read).isEqualTo(report));
    }
}
