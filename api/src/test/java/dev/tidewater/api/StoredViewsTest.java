package dev.tidewater.api;

import static dev.tidewater.api.Jsons.formerly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.Struct;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/// An unmodifiable view in state looks keys up as it did before it was stored, or is refused.
class StoredViewsTest {
    record Tariff(Map<String, Long> cents, Set<String> zones) {}

    @Test
    void aViewThatIgnoresCaseGoesOnDoingSo() {
        Tariff tariff = viewOf(new TreeMap<>(String.CASE_INSENSITIVE_ORDER));
        Tariff back = stored(stored(tariff));

        assertThat(back.cents().get("AIRPORT")).isEqualTo(900);
        assertThat(back.zones().contains("AIRPORT")).isTrue();
        assertThat(formerly(() -> stored(tariff)).cents().get("AIRPORT")).isNull();
    }

    @Test
    @SuppressWarnings("IdentityHashMapUsage")
    void aViewOfAnyOtherLookupIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> stored(viewOf(new TreeMap<>(Comparator.comparingInt(String::length)))))
                .withMessageContaining("comparator cannot be stored");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> stored(viewOf(new IdentityHashMap<>())))
                .withMessageContaining("in its own way");
    }

    private static Tariff viewOf(Map<String, Long> cents) {
        cents.put("Airport", 900L);
        return new Tariff(Collections.unmodifiableMap(cents), Collections.unmodifiableSet(cents.keySet()));
    }

    private static Tariff stored(Tariff tariff) {
        Codec<Tariff> codec = Codecs.json(Tariff.class).forUse(Use.STORED);
        return Codecs.decode(codec, Codecs.encode(codec, tariff));
    }

    record Labels(Map<String, String> all) {}

    @Test
    @SuppressWarnings("unchecked") // It is empty.
    void aProtobufMessagesMapIsStored() throws Exception {
        Codec<Labels> codec = Codecs.json(Labels.class).forUse(Use.STORED);
        Map<String, ?> none = Struct.parseFrom(new byte[0]).getFieldsMap();

        assertThat(Codecs.decode(codec, Codecs.encode(codec, new Labels((Map<String, String>) none)))
                        .all())
                .isEmpty();
    }
}
