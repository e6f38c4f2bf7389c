package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class WidenedBinTest {
    @Test
    void aBinThatAResizeHasMadeIsReadRightAlthoughAnUpgradeHasAddedASink() {
        Layout first = OneBin.layoutOf(in -> in.sink("out", Codecs.strings()));
        Graph second = OneBin.layoutOf(in -> in.sink("added", Codecs.strings())).graph();
        Stage stage = new Layout(new GraphChange(first.graph(), second, Set.of()).next(), first.spec()).stage(0);
        Map<LaneId, Long> forwarded = Map.of(new LaneId(0, 3), 99L);
        ByteWriter out = new ByteWriter();

        StoredBin.writeUnused(out, stage, forwarded);

        assertThat(stage.formerChannels()).isNotEmpty();
        assertThat(StoredBin.read(ByteBuffer.wrap(out.toArray()), stage).forwarded())
                .isEqualTo(forwarded);
    }
}
