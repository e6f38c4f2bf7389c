package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodecsTest {
    private static final Schema SCHEMA = SchemaBuilder.record("Row")
            .fields()
            .requiredString("name")
            .name("counts")
            .type()
            .map()
            .values()
            .intType()
            .noDefault()
            .name("parts")
            .type()
            .array()
            .items()
            .longType()
            .arrayDefault(List.of())
            .endRecord();

    record Row(long size, Set<String> tags, Map<String, Integer> counts) {}

    record Tree(List<Tree> children) {}

    @Property(tries = 100, seed = "1")
    void listsRoundTripInsideALargerArray(@ForAll List<List<Long>> value) {
        Codec<List<List<Long>>> codec = Codecs.listOf(Codecs.listOf(Codecs.longs()));
        ByteWriter out = new ByteWriter();
        out.putByte(7);
        codec.encode(value, out);
        out.putByte(7);
        assertThat(codec.decode(out.array(), 1, out.length() - 2)).isEqualTo(value);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "why?", "車-8", "\ufffd", "🚚"})
    void textRoundTrips(String text) {
        assertThat(Codecs.decode(Codecs.strings(), Codecs.encode(Codecs.strings(), text)))
                .isEqualTo(text);
    }

    @Test
    void malformedBytesAreRefused() {
        List.of("ff", "c080", "eda080", "e8bb").forEach(hex -> refused(Codecs.strings(), hex));
        refused(Codecs.longs(), "00000001");
        refused(Codecs.ints(), "0000000001");
        List.of("00", "ffffffff", "0000000201").forEach(hex -> refused(Codecs.listOf(Codecs.bytes()), hex));
        refused(Codecs.protobuf(Struct.getDefaultInstance()), "0a05");
        assertThatIllegalArgumentException().isThrownBy(() -> Codecs.encode(Codecs.strings(), "a\ud800"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{}", "{\"size\":1.5}", "{\"size\":1} {}", "[]"})
    void badJsonIsRefused(String json) {
        refused(Codecs.json(Row.class), HexFormat.of().formatHex(json.getBytes(UTF_8)));
    }

    @Test
    void jsonIsSorted() {
        Row row = new Row(1, new LinkedHashSet<>(List.of("b", "a")), counts("y", "x"));
        byte[] json = Codecs.encode(Codecs.json(Row.class), row);
        assertThat(json).asString(UTF_8).isEqualTo("{\"counts\":{\"x\":1,\"y\":1},\"size\":1,\"tags\":[\"a\",\"b\"]}");
        assertThat(Codecs.decode(Codecs.json(Row.class), json)).isEqualTo(row);
    }

    @Test
    void aJsonTypeIsItsShape() {
        assertThat(Codecs.json(Row.class).type())
                .isEqualTo("json<object<counts: Map<key: String, value: Integer>, size: long, tags: Set<String>>>");
        assertThat(Codecs.json(Tree.class).type()).isEqualTo("json<object<children: List<Tree>>>");
    }

    @Test
    void protobufMapsAreSorted() {
        Value one = Value.newBuilder().setNumberValue(1).build();
        Codec<Struct> codec = Codecs.protobuf(Struct.getDefaultInstance());
        assertThat(Codecs.encode(
                        codec,
                        Struct.newBuilder()
                                .putFields("a", one)
                                .putFields("b", one)
                                .build()))
                .isEqualTo(Codecs.encode(
                        codec,
                        Struct.newBuilder()
                                .putFields("b", one)
                                .putFields("a", one)
                                .build()));
    }

    @Test
    void avroRoundTripsWithSortedMaps() {
        Codec<GenericRecord> codec = Codecs.avro(SCHEMA);
        byte[] bytes = Codecs.encode(
                codec,
                new GenericRecordBuilder(SCHEMA)
                        .set("name", "n")
                        .set("counts", counts("y", "x"))
                        .build());
        assertThat(HexFormat.of().formatHex(bytes)).isEqualTo("026e040278020279020000");
        assertThat(Codecs.encode(codec, Codecs.decode(codec, bytes))).isEqualTo(bytes);
    }

    @Test
    void avroReadsIntoAGeneratedClass() {
        Named named = new Named();
        named.put(0, "n");
        Codec<Named> codec = Codecs.avro(Named.class);
        assertThat(Codecs.decode(codec, Codecs.encode(codec, named)))
                .isInstanceOf(Named.class)
                .isEqualTo(named);
    }

    /// A few bytes that claim a string, a map or an array of two billion must not exhaust the heap.
    @ParameterizedTest
    @ValueSource(strings = {"", "026e", "026e000000", "80d0acf30e", "026e80d0acf30e", "026e0080d0acf30e"})
    void badAvroIsRefusedCheaply(String hex) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Codec<GenericRecord> codec = Codecs.avro(SCHEMA);
        long before = threads.getCurrentThreadAllocatedBytes();
        refused(codec, hex);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100_000_000);
    }

    private static Map<String, Integer> counts(String... keys) {
        Map<String, Integer> counts = new LinkedHashMap<>();
        List.of(keys).forEach(key -> counts.put(key, 1));
        return counts;
    }

    private static void refused(Codec<?> codec, String hex) {
        assertThatIllegalArgumentException()
                .as(hex)
                .isThrownBy(() -> Codecs.decode(codec, HexFormat.of().parseHex(hex)));
    }
}
