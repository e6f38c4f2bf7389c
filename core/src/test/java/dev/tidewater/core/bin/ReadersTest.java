package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.core.bin.OneBin.Event;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReadersTest {
    static final class Tariff {
        private String label = "";

        String label() {
            if (label.isEmpty()) {
                label = "peak";
            }
            return label;
        }
    }

    record Trip(StringBuilder notes, Tariff tariff) {}

    @Test
    void aConstantThatFillsAFieldOnDemandKeepsItsIdentity() {
        Tariff peak = new Tariff();
        Tariff night = new Tariff();
        Map<Tariff, Tariff> following = Map.of(peak, night);
        Map<Tariff, String> rates = Map.of(night, "10");
        OneBin one = new OneBin(0, 1 << 20, in -> {
            var trips = in.map(id -> new Trip(new StringBuilder(id), peak));
            trips.map(trip -> trip.notes.append(trip.tariff.label()).toString()).sink("labels", Codecs.strings());
            var next = trips.map(trip -> new Trip(trip.notes, requireNonNull(following.get(trip.tariff))));
            next.map(trip -> trip.tariff.label()).sink("next", Codecs.strings());
            next.map(trip -> trip.notes + rates.getOrDefault(trip.tariff, "0")).sink("bills", Codecs.strings());
        });
        one.applyInTurn(Event.of(1, "k", "a"));
        assertThat(one.outputs.stream().flatMap(List::stream))
                .containsExactlyInAnyOrder("1 k=apeak", "1 k=peak", "1 k=a10");
    }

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
