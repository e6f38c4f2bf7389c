package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.api.graph.Rules;
import dev.tidewater.testing.KnownBug;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What the sources and sinks of a 0.1.0 job accept is the same before and after the release upgrade.
class FirstEditionEdgesTest {
    @ParameterizedTest
    @ValueSource(ints = {3, Rules.FOURTH})
    void aNodesFractionIsADouble(int rules) {
        JsonNode price = read(rules, JsonNode.class, "{\"price\":2.50}").get("price");
        assertThat(price.asText()).isEqualTo("2.5");
        assertThat(price.isDouble()).isTrue();
    }

    record Visited(Set<String> places) {}

    @ParameterizedTest
    @ValueSource(ints = {3, Rules.FOURTH})
    void aMergeGetsAFreshTotalInTheOrderThatItWasMade(int rules) {
        Aggregate<List<String>, Visited> last = FirstEdition.under(
                rules,
                () -> Aggregate.merging(
                        Codecs.json(Visited.class),
                        places -> new Visited(new LinkedHashSet<>(places)),
                        (_, fresh) -> fresh));
        List<String> places = List.of("milan", "bern", "zurich", "aosta");
        assertThat(last.add().apply(new Visited(Set.of()), places).places()).containsExactlyElementsOf(places);
    }

    record Sale(JsonNode price) {
        Sale {
            if (!price.isDouble()) {
                throw new IllegalArgumentException("no price");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, Rules.FOURTH})
    void aConstructorSeesADoubleToo(int rules) {
        assertThat(read(rules, Sale.class, "{\"price\":2.50}").price.asText()).isEqualTo("2.5");
    }

    record Loose(Object any, Number number, Map<String, Object> map) {}

    @ParameterizedTest
    @ValueSource(ints = {3, Rules.FOURTH})
    void aLongFractionInAnUntypedPlaceIsADouble(int rules) {
        String json = "{\"any\":X,\"number\":X,\"map\":{\"a\":X}}".replace("X", "0.5000000000000000000001");
        assertThat(read(rules, Loose.class, json)).isEqualTo(new Loose(0.5, 0.5, Map.of("a", 0.5)));
    }

    @Test
    @KnownBug(id = "K1-9", failsWith = "the digits of the untyped fraction")
    void anUntypedFractionKeepsItsDigits() {
        String digits = "0.5000000000000000000001";
        Loose loose =
                read(Rules.FOURTH, Loose.class, "{\"any\":X,\"number\":X,\"map\":{\"a\":X}}".replace("X", digits));
        assertThat(List.of(loose.any.toString(), loose.number.toString(), String.valueOf(loose.map.get("a"))))
                .as("the digits of the untyped fraction")
                .containsExactly(digits, digits, digits);
    }

    record Position(Map<String, Object> gps) {
        Position {
            if (!(gps.get("lat") instanceof Double)) {
                throw new IllegalArgumentException("no latitude");
            }
        }
    }

    @Test
    @KnownBug(id = "wake-2", failsWith = "no latitude")
    void aConstructorSeesALongUntypedFractionAsADouble() {
        int rules = Rules.FOURTH;
        for (String lat : List.of("9.300000000000001", "8.000000000000001", "152.520006599999988")) {
            assertThat(read(rules, Position.class, "{\"gps\":{\"lat\":" + lat + "}}").gps)
                    .containsEntry("lat", Double.valueOf(lat));
        }
    }

    record Words(Iterable<String> words) {}

    @Test
    @KnownBug(id = "wake-1", failsWith = "already been operated upon")
    @SuppressWarnings("StreamToIterable")
    void aSinkWritesAnIterableThatCanBeReadOnlyOnce() {
        int rules = Rules.FOURTH;
        Stream<String> words = Stream.of("A", "B");
        assertThat(write(rules, Words.class, new Words(words::iterator))).isEqualTo("{\"words\":[\"A\",\"B\"]}");
    }

    @ParameterizedTest
    @ValueSource(ints = Rules.FOURTH)
    void aSinkRefusesABrokenKeyAndDeepNesting(int rules) {
        Loose broken = new Loose(1, 1, Map.of(String.valueOf(Character.MIN_HIGH_SURROGATE), 1));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> write(rules, Loose.class, broken))
                .withMessageContaining("surrogate");
        Object lists = 1;
        for (int i = 0; i < Nesting.LIMIT; i++) {
            lists = List.of(lists);
        }
        Loose deep = new Loose(lists, 1, Map.of());
        assertThatIllegalArgumentException().isThrownBy(() -> write(rules, Loose.class, deep));
    }

    @Test
    @KnownBug(id = "K1-9", failsWith = "Expecting code to raise a throwable")
    void anUntypedNumberDoesNotBecomeInfinite() {
        int rules = Rules.FOURTH;
        for (String json : List.of("{\"any\":1e999}", "{\"number\":1e999}", "{\"map\":{\"a\":1e999}}")) {
            assertThatIllegalArgumentException().isThrownBy(() -> read(rules, Loose.class, json));
        }
    }

    record Ordered(LinkedHashSet<String> linked, LinkedHashMap<String, Long> map, TreeSet<Long> tree) {}

    @ParameterizedTest
    @ValueSource(ints = {3, Rules.FOURTH})
    void aSinkSortsEverySetAndMapAsText(int rules) {
        LinkedHashMap<String, Long> map = new LinkedHashMap<>(Map.of("b", 1L));
        map.put("a", 2L);
        Ordered value = new Ordered(new LinkedHashSet<>(List.of("b", "a")), map, new TreeSet<>(List.of(9L, 10L)));
        assertThat(write(rules, Ordered.class, value))
                .isEqualTo("{\"linked\":[\"a\",\"b\"],\"map\":{\"a\":2,\"b\":1},\"tree\":[10,9]}");
    }

    record Visits(LinkedHashSet<String> recent) {}

    @Test
    @KnownBug(id = "K1-9", failsWith = "the order of the linked set in the sink")
    void aSinkKeepsTheOrderOfALinkedSet() {
        assertThat(write(Rules.FOURTH, Visits.class, new Visits(new LinkedHashSet<>(List.of("b", "a")))))
                .as("the order of the linked set in the sink")
                .isEqualTo("{\"recent\":[\"b\",\"a\"]}");
    }

    record Ranks(LinkedHashMap<String, Long> best) {}

    @Test
    @KnownBug(id = "K1-9", failsWith = "the order of the linked map in the sink")
    void aSinkKeepsTheOrderOfALinkedMap() {
        LinkedHashMap<String, Long> best = new LinkedHashMap<>(Map.of("b", 1L));
        best.put("a", 2L);
        assertThat(write(Rules.FOURTH, Ranks.class, new Ranks(best)))
                .as("the order of the linked map in the sink")
                .isEqualTo("{\"best\":{\"b\":1,\"a\":2}}");
    }

    record Prices(Set<Map<BigDecimal, Long>> all) {}

    record Stamp(Timestamp at) {}

    @ParameterizedTest
    @ValueSource(ints = Rules.FOURTH)
    void aSinkLosesNothing(int rules) {
        Prices prices = new Prices(Set.of(Map.of(new BigDecimal("2.5"), 1L, new BigDecimal("2.50"), 2L)));
        assertThat(write(rules, Prices.class, prices)).isEqualTo("{\"all\":[{\"2.5\":1,\"2.50\":2}]}");
        Stamp fine = new Stamp(Timestamp.from(Instant.ofEpochSecond(1, 1)));
        assertThatIllegalArgumentException().isThrownBy(() -> write(rules, Stamp.class, fine));
    }

    private static <T> T read(int rules, Class<T> type, String json) {
        return Codecs.decode(
                FirstEdition.under(rules, () -> Codecs.json(type)).forUse(Use.SOURCE), json.getBytes(UTF_8));
    }

    private static <T> String write(int rules, Class<T> type, T value) {
        Codec<T> codec = FirstEdition.under(rules, () -> Codecs.json(type)).forUse(Use.SINK);
        return new String(Codecs.encode(codec, value), UTF_8);
    }
}
