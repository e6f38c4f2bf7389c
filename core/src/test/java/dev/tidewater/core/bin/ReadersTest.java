package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.core.bin.OneBin.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadersTest {
    @Test
    void eachReaderOfAStreamGetsTheValueAsItWasMade() {
        OneBin one = new OneBin(0, 1 << 20, in -> {
            var texts = in.map(StringBuilder::new);
            for (String reader : List.of("x", "y", "z")) {
                texts.map(text -> text.append(reader).toString()).sink(reader, Codecs.strings());
            }
        });
        one.applyInTurn(Event.of(1, "k", "a"));
        assertThat(one.outputs.stream().flatMap(List::stream)).containsExactly("1 k=ax", "1 k=ay", "1 k=az");
    }
}
