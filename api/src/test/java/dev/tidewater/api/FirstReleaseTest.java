package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.StoredJson;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Date;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// A job that 0.1.0 created reads what that release stored, and computes as a new job does. The stored bytes here come
/// from the real 0.1.0.
@SuppressWarnings("JavaUtilDate")
class FirstReleaseTest {
    record Sale(String item, long cents) {}

    private static final Sale TEA = new Sale("tea", 3);
    private static final String TEA_HEX = "7b2263656e7473223a332c226974656d223a22746561227d";

    static final class Mixed {
        public Set<String> tags;
        public double ratio;
        public Date at;
        public byte[] raw;
        public Map<Integer, List<Sale>> byDay;
        public Object any;
        private long count;
    }

    @Test
    void itsJsonIsReadAndThePutAfterThatKeepsAPrivateCounter() {
        Codec<Mixed> codec = Codecs.json(Mixed.class).forUse(Use.STORED);
        Mixed old = read(codec, """
                {"any":{"n":1},"at":5,"byDay":{"7":[{"cents":3,"item":"tea"}]},"ratio":"NaN","raw":"AQI=","tags":["b","😀"]}""");
        old.count += 3;

        Mixed back = Codecs.decode(codec, Codecs.encode(codec, old));

        assertThat(back.count).isEqualTo(3);
        assertThat(back.tags).containsExactly("b", "😀");
        assertThat(back.ratio).isNaN();
        assertThat(back.at).isEqualTo(new Date(5));
        assertThat(back.raw).containsExactly(1, 2);
        assertThat(back.byDay).isEqualTo(Map.of(7, List.of(TEA)));
        assertThat(back.any).isEqualTo(Map.of("n", 1));
    }

    /// Its one value came at 1,000 ms.
    @Test
    void itsSessionIsRead() {
        Graph graph = Jobs.ofFirstFormat(flow -> Jobs.in(flow)
                .map(_ -> TEA)
                .sessions("w", Duration.ofSeconds(2), Aggregate.reduce(Codecs.json(Sale.class), (_, last) -> last)));
        ValueState<?> state = (ValueState<?>) statesIn(graph).getFirst();

        Object session =
                Codecs.decode(state.codec(), HexFormat.of().parseHex("00000000000003e80000000000000bb8" + TEA_HEX));

        assertThat(session).hasToString("Session[startMs=1000, endMs=3000, gapMs=2000, total=" + TEA + "]");
    }

    /// It was put at 1,000 ms.
    @Test
    void itsExpiringValueIsRead() {
        ValueState<Sale> sale = new ValueState<>("s", Codecs.json(Sale.class));
        Graph graph = Jobs.ofFirstFormat(Jobs.keeping(sale, sale.expiresAfter(Duration.ofSeconds(2))));
        MapState<?, ?> state = (MapState<?, ?>) statesIn(graph).getLast();

        var cell = (ExpiringCells.Cell)
                Codecs.decode(state.codec(), HexFormat.of().parseHex("0000000000000bb80000000000000000" + TEA_HEX));

        assertThat(cell.expiresMs()).isEqualTo(3_000);
        assertThat(Codecs.decode(sale.codec(), cell.value())).isEqualTo(TEA);
    }

    private static List<State> statesIn(Graph graph) {
        return ((Node.Keyed) graph.nodes().getLast()).function().states();
    }

    record Visits(LinkedHashSet<String> recent, LinkedHashMap<String, Long> best) {}

    @Test
    void linkedSetsAndMapsKeepTheirOrderInStateAndInSinks() {
        Codec<Visits> stored = replaying(Visits.class, Use.STORED);
        Visits visits = read(stored, "{\"best\":{\"b\":1},\"recent\":[\"b\"]}");
        visits.recent.add("a");
        visits.best.put("a", 2L);

        Visits back = Codecs.decode(stored, Codecs.encode(stored, visits));

        assertThat(Codecs.encode(replaying(Visits.class, Use.SINK), back))
                .asString(UTF_8)
                .isEqualTo("{\"best\":{\"b\":1,\"a\":2},\"recent\":[\"b\",\"a\"]}");
    }

    record Loose(Object any, Number number, Map<String, Object> map) {}

    @Test
    void anUntypedFractionKeepsItsDigits() {
        for (String digits : List.of("0.5000000000000000000001", "1E+999")) {
            BigDecimal exact = new BigDecimal(digits);
            assertThat(read(
                            Codecs.json(Loose.class).forUse(Use.SOURCE),
                            "{\"any\":X,\"number\":X,\"map\":{\"a\":X}}".replace("X", digits)))
                    .isEqualTo(new Loose(exact, exact, Map.of("a", exact)));
        }
    }

    record Words(Iterable<String> words) {}

    @Test
    @SuppressWarnings("StreamToIterable")
    void aSinkWritesAnIterableThatCanBeReadOnlyOnce() {
        Stream<String> words = Stream.of("A", "B");
        assertThat(Codecs.encode(replaying(Words.class, Use.SINK), new Words(words::iterator)))
                .asString(UTF_8)
                .isEqualTo("{\"words\":[\"A\",\"B\"]}");
    }

    @JsonNaming(PropertyNamingStrategies.UpperCamelCaseStrategy.class)
    record Renamed(String item, long cents) {}

    @Test
    void anUpgradeThatKeepsTheFieldsMustAlsoKeepTheirJsonNames() {
        Graph old = Jobs.holding(Codecs.json(Sale.class));
        Graph renamed = Jobs.holding(Codecs.json(Renamed.class));

        assertThat(Jobs.obstacles(old, renamed)).isEmpty();
        assertThat(StoredJson.obstacles(old, renamed)).anyMatch(obstacle -> obstacle.contains("has lost item"));
    }

    private static <T> Codec<T> replaying(Class<T> type, Use use) {
        return Rules.during(Rules.FIRST, () -> Codecs.json(type)).forUse(use);
    }

    private static <T> T read(Codec<T> codec, String json) {
        return Codecs.decode(codec, json.getBytes(UTF_8));
    }
}
