package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeptEnvelopeTest {
    @Test
    void anEventThatWaitsForItsTimeIsWholeForAVersionThatCameMeanwhile() {
        var text = Codecs.strings();
        OneBin one = new OneBin(0, 1 << 20, in -> in.sink("out", text));
        assertThat(one.applyOrKeep(OneBin.Event.of(20, "k", "v"), 5)).isTrue();

        one.upgrade(
                2,
                10,
                in -> in.records().map(record -> "at " + record.timestampMs()).sink("out", text));
        one.workOff(20);

        assertThat(one.outputs.stream().flatMap(List::stream)).containsExactly("20 k=at 20");
    }
}
