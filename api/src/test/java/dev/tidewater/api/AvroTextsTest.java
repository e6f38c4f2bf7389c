package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidewater.testing.KnownBug;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvroTextsTest {
    private static final Schema TOTALS = new Schema.Parser().parse("""
            {"type": "record", "name": "Totals", "fields": [
              {"name": "days", "type": ["null", {"type": "array", "items": {"type": "map", "values": "long"}}], "default": null},
              {"name": "note", "type": ["null", "string"], "default": null}]}""");

    @Test
    void aMapFindsAKeyByItsText() {
        Map<Object, Long> day = storedDay();
        day.merge("a", 2L, Long::sum);

        assertThat(day).hasSize(1);
        assertThat(day.get("a")).isEqualTo(3);
        assertThat(day.get(new Utf8("a"))).isEqualTo(3);
        assertThat(day.get(null)).isNull();
        assertThat(Jsons.formerly(AvroTextsTest::storedDay).get("a")).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"Utf8", "String"})
    void aMapIsStillAHashMapInItsFormerOrder(String keys) {
        Map<String, Long> given = Map.of("tea", 1L, "coffee", 2L, "milk", 3L, "rum", 4L, "ale", 5L);
        Map<Object, Long> former = Jsons.formerly(() -> prices(keys, given));

        assertThat(prices(keys, given)).isInstanceOf(HashMap.class);
        assertThat(List.copyOf(prices(keys, given).entrySet())).isEqualTo(List.copyOf(former.entrySet()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Utf8", "String"})
    void eachMethodTakesTheOtherKindOfText(String keys) {
        Map<Object, Long> map = prices(keys, Map.of("a", 1L, "b", 1L, "c", 1L, "d", 1L, "?", 1L));
        Function<String, Object> other = text -> keys.equals("String") ? new Utf8(text) : text;
        Object a = other.apply("a");

        assertThat(map.containsKey(a)).isTrue();
        assertThat(map.getOrDefault(a, 0L)).isEqualTo(1);
        assertThat(map.put(a, 2L)).isEqualTo(1);
        assertThat(map.putIfAbsent(a, 0L)).isEqualTo(2);
        assertThat(map.computeIfAbsent(a, _ -> 0L)).isEqualTo(2);
        assertThat(map.computeIfPresent(a, (_, old) -> old + 1)).isEqualTo(3);
        assertThat(map.compute(a, (_, old) -> old == null ? 0 : old + 1)).isEqualTo(4);
        assertThat(map.replace(a, 5L)).isEqualTo(4);
        assertThat(map.replace(a, 5L, 6L)).isTrue();
        map.putAll(Map.of(a, 7L));
        assertThat(map.remove(other.apply("b"))).isEqualTo(1);
        assertThat(map.remove(other.apply("c"), 1L)).isTrue();
        assertThat(map.keySet().remove(other.apply("d"))).isTrue();
        assertThat(map.get("\uD800")).isNull();
        assertThat(map.values()).containsExactlyInAnyOrder(7L, 1L);
    }

    record Kept(Map<String, Long> prices, Set<String> items, Map<String, Long> shielded) {
        static Kept of(Map<String, Long> prices) {
            return new Kept(prices, prices.keySet(), Collections.unmodifiableMap(prices));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"STORED", "SINK", "KEY"})
    void jsonTakesAMapAsItDoesAHashMap(Use use) {
        Map<String, Long> given = Map.of("tea", 1L, "coffee", 2L, "milk", 3L, "rum", 4L, "ale", 5L);
        Codec<Kept> codec = Codecs.json(Kept.class).forUse(use);

        assertThat(Codecs.encode(codec, Kept.of(Erasure.erase(prices("String", given)))))
                .isEqualTo(Codecs.encode(codec, Kept.of(new HashMap<>(given))));
        assertThat(Codecs.encode(codec, Kept.of(Erasure.erase(prices("Utf8", Map.of())))))
                .isEqualTo(Codecs.encode(codec, Kept.of(new HashMap<>())));
    }

    @Test
    @KnownBug(id = "plug-3", failsWith = "the price in the copy")
    void soDoesAMapThatAvroHasCopied() {
        GenericRecord copy = new GenericRecordBuilder((GenericData.Record) menu("Utf8", Map.of("tea", 7L))).build();

        assertThat(Erasure.<Map<Object, Long>>erase(copy.get("prices")).get("tea"))
                .as("the price in the copy")
                .isEqualTo(7);
    }

    @Test
    void aCopyFindsAStringIfTheSchemaAsksForThose() {
        GenericRecord copy = new GenericRecordBuilder((GenericData.Record) menu("String", Map.of("tea", 7L))).build();

        assertThat(Erasure.<Map<Object, Long>>erase(copy.get("prices")).get("tea"))
                .isEqualTo(7);
    }

    private static Map<Object, Long> prices(String keys, Map<String, Long> given) {
        return Erasure.erase(menu(keys, given).get("prices"));
    }

    private static GenericRecord menu(String keys, Map<String, Long> given) {
        Schema schema = new Schema.Parser().parse("""
                {"type": "record", "name": "Menu", "fields": [
                  {"name": "prices", "type": {"type": "map", "values": "long", "avro.java.string": "%s"}}]}""".formatted(keys));
        Codec<GenericRecord> codec = Codecs.avro(schema);
        return Codecs.decode(
                codec,
                Codecs.encode(
                        codec,
                        new GenericRecordBuilder(schema).set("prices", given).build()));
    }

    @Test
    void stateRefusesANumberThatWouldComeBackAsText() {
        assertThatIllegalArgumentException().isThrownBy(() -> stored("note", BigDecimal.TEN));
        assertThat(Jsons.formerly(() -> stored("note", BigDecimal.TEN))).isEqualTo(new Utf8("10"));
    }

    private static Map<Object, Long> storedDay() {
        return Erasure.<List<Map<Object, Long>>>erase(stored("days", List.of(Map.of("a", 1L))))
                .getFirst();
    }

    private static Object stored(String field, Object value) {
        Codec<GenericRecord> codec = Codecs.avro(TOTALS).forUse(Use.STORED);
        return Codecs.decode(
                        codec,
                        Codecs.encode(
                                codec,
                                new GenericRecordBuilder(TOTALS)
                                        .set(field, value)
                                        .build()))
                .get(field);
    }
}
