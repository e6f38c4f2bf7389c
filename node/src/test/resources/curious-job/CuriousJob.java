package curious;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.google.protobuf.Int32Value;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import java.time.DayOfWeek;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.apache.avro.specific.SpecificData;
import org.apache.kafka.common.utils.Time;
import org.slf4j.spi.SLF4JServiceProvider;

/** Answers questions about what it finds around it. */
public final class CuriousJob implements Job {
    public interface Tax {
        int percent();
    }

    public static final class Reduced implements Tax {
        @Override
        public int percent() {
            return 7;
        }
    }

    enum Suit {
        CLUBS,
        DIAMONDS,
        HEARTS {},
        SPADES,
        STARS,
        MOONS,
        SUNS,
        CUPS
    }

    record Card(Suit suit) {}

    public record Tags(LinkedHashSet<String> all) {}

    public record Named(@JsonSerialize(using = ToStringSerializer.class) @JsonProperty("n") int name) {}

    private final int taxWhenLoaded = tax();
    private final Codec<Speed> avro = Codecs.avro(Speed.class);

    public CuriousJob() {
        if (Boolean.getBoolean("curious.needs-engines-library") && answer("library").equals("the jar's")) {
            throw new NoSuchMethodError("milliseconds");
        }
    }

    @Override
    public String name() {
        return "curious";
    }

    @Override
    public void define(Flow flow, Params params) {
        int taxWhenDefined = Math.max(taxWhenLoaded, tax());
        flow.source("questions", Codecs.strings(), Codecs.strings())
                .map(question -> "" + (question.equals("defined-plug-in") ? taxWhenDefined : answer(question)))
                .sink("answers", Codecs.strings());
        if (params.text("key", "plain").equals("linked")) {
            flow.source("tags", Codecs.strings(), Codecs.json(Tags.class))
                    .keyBy("by-tags", tags -> tags, Codecs.json(Tags.class), Codecs.json(Tags.class));
        }
    }

    private static int tax() {
        return ServiceLoader.load(Tax.class).findFirst().orElse(() -> 19).percent();
    }

    private Object answer(String question) {
        BiFunction<String, String, Set<String>> pair = Set::of;
        return switch (question) {
            case "library" -> Time.class.getMethods().length == 0 ? "the jar's" : "the engine's";
            case "library-plug-in" -> ServiceLoader.load(SLF4JServiceProvider.class).stream().toList();
            case "plug-in" -> tax();
            case "avro" -> Codecs.decode(avro, Codecs.encode(avro, new Speed())).get(0);
            case "jackson" -> new ObjectMapper().version();
            case "json" -> new String(Codecs.encode(Codecs.json(Named.class), new Named(12)), UTF_8);
            case "emoji" -> {
                Class<Set> type = Set.class;
                yield new String(Codecs.encode(Codecs.json(type), Set.of("\uD83D\uDE9A")), UTF_8);
            }
            case "protobuf" -> {
                Codec<Int32Value> codec = Codecs.protobuf(Int32Value.getDefaultInstance());
                yield Codecs.decode(codec, Codecs.encode(codec, Int32Value.of(5))).getValue();
            }
            case "avro-class" -> SpecificData.get().getClass(new Speed().getSchema()) == Speed.class;
            case "avro-cast" -> {
                Object text = new org.apache.avro.util.Utf8("a");
                try {
                    yield (String) text;
                } catch (ClassCastException e) {
                    yield e.getMessage();
                }
            }
            case "message-hash" -> Int32Value.of(5).hashCode();
            case "byte" -> Codecs.decode(Codecs.json(Byte.class), "200".getBytes());
            case "version" -> getClass().getPackage().getImplementationVersion();
            case "place" -> "%s %.1f".formatted(ZoneId.systemDefault(), 1.5);
            case "day" -> DayOfWeek.MONDAY.hashCode();
            case "enums" -> words(
                    new HashSet<>(List.of(Suit.values())),
                    new HashSet<>(Stream.of(Suit.values()).map(Card::new).toList()));
            case "set" -> words(
                    Set.of("f", "e", "d", "c", "b", "a"),
                    Set.of("b", "a"),
                    Set.of("k", "j", "i", "h", "g", "f", "e", "d", "c", "b", "a"),
                    Set.copyOf(List.of("z", "y", "z", "x", "w")));
            case "map" -> words(
                    Map.of("d", 1, "c", 2, "b", 3, "a", 4),
                    Map.ofEntries(Map.entry("z", 1), Map.entry("y", 2), Map.entry("x", 3)),
                    Map.copyOf(Map.of("r", 1, "q", 2, "p", 3)));
            case "collected" -> words(
                    Stream.of("d", "c", "b", "a").collect(toUnmodifiableSet()),
                    Stream.of("d", "c", "b", "a").collect(toUnmodifiableMap(key -> key, String::length)),
                    Stream.of(List.of("c", "b", "a")).map(Set::copyOf).toList(),
                    pair.apply("b", "a"));
            case "avro-default" -> defaultsOfFourThreads();
            case "avro-copy" -> pricesInCopies();
            case "stored" -> stored();
            case "refusals" -> words(
                    refusal(() -> Set.of("a", "a")),
                    refusal(() -> Map.of("a", 1, "a", 2)),
                    refusal(() -> Map.of("a", null)),
                    refusal(() -> Set.copyOf(Arrays.asList("a", null))),
                    refusal(() -> Stream.of("a", "a").collect(toUnmodifiableMap(key -> key, key -> key))),
                    refusal(() -> Set.of("a").add("b")));
            default -> throw new IllegalArgumentException(question);
        };
    }

    private static String words(Object... values) {
        return Stream.of(values).map(Object::toString).collect(joining(" "));
    }

    private static String refusal(Runnable call) {
        try {
            call.run();
            return "none";
        } catch (RuntimeException e) {
            return e.getClass().getSimpleName().replace("Exception", "");
        }
    }

    record Held(Set<String> set, Map<String, Integer> map) {}

    private static String stored() {
        var codec = Codecs.json(Held.class).forUse(dev.tidewater.api.Use.STORED);
        return "" + Codecs.decode(codec, Codecs.encode(codec, new Held(Set.of("b", "a"), Map.of("z", 1))));
    }

    private static Object pricesInCopies() {
        var schema = new org.apache.avro.Schema.Parser().parse("""
                {"type": "record", "name": "Menu", "fields": [
                  {"name": "prices", "type": [{"type": "map", "values": "long"}, "null"], "default": {"tea": 7}}]}""");
        var usual = new org.apache.avro.generic.GenericRecordBuilder(schema).build();
        var copy = new org.apache.avro.generic.GenericRecordBuilder(usual).build();
        return Stream.of(usual, copy)
                .map(menu -> (Map<?, ?>) menu.get("prices"))
                .map(prices -> prices.get("tea") + "/" + prices.get(new org.apache.avro.util.Utf8("tea")))
                .toList();
    }

    private static Object defaultsOfFourThreads() {
        var schema = org.apache.avro.SchemaBuilder.record("Fee").fields().name("cents").type().bytesType()
                .bytesDefault(new byte[] {4, 2}).endRecord();
        Set<Object> lengths = java.util.concurrent.ConcurrentHashMap.newKeySet();
        try (var threads = java.util.concurrent.Executors.newFixedThreadPool(4)) {
            for (int thread = 0; thread < 4; thread++) {
                threads.execute(() -> {
                    for (int i = 0; i < 200_000; i++) {
                        var fee = new org.apache.avro.generic.GenericRecordBuilder(schema).build();
                        lengths.add(((java.nio.ByteBuffer) fee.get(0)).remaining());
                    }
                });
            }
        }
        return lengths;
    }
}
