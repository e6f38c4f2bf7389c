package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DescriptorProtos.FieldOptions;
import com.google.protobuf.DescriptorProtos.UninterpretedOption;
import com.google.protobuf.JavaFeaturesProto;
import com.google.protobuf.ListValue;
import com.google.protobuf.StringValue;
import com.google.protobuf.Timestamp;
import com.google.protobuf.Value;
import dev.tidewater.internal.graph.Rules;
import java.io.File;
import java.net.URI;
import java.nio.CharBuffer;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.ClassSecurityValidator;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Avro and Protobuf change no value on its way through.
class BinaryCodecsTest {
    private static final String CHAIN = "[\"null\", \"R\"]";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "string"                          | 04e96f             | not UTF-8
            "boolean"                         | 07                 | a boolean is 7
            "int"                             | 8080808010         | an int is 2147483648
            {"type": "map", "values": "int"}  | 0402610202610400   | a key twice
            ["null", "int"]                   | 04                 | a union's index is 2
            """)
    void avroInputThatWouldChangeIsRefused(String type, String hex, String reason) {
        refused(() -> decode(Codecs.avro(schemaOf(type)), hex), reason);
    }

    @Test
    void avroWritesNoOtherValueThanItIsGiven() {
        refused(() -> avro("\"int\"", 1L << 40), "does not fit an Avro int");
        refused(() -> avro("\"long\"", 1.5), "does not fit an Avro long");
        refused(() -> avro("\"double\"", Long.MAX_VALUE), "does not fit an Avro double");
        refused(() -> avro("\"float\"", 1e300), "does not fit an Avro float");
        refused(() -> avro("\"string\"", "a\ud800"), "surrogate");
        refused(() -> avro("{\"type\": \"map\", \"values\": \"int\"}", Map.of("\ud800", 1)), "surrogate");
        refused(
                () -> avro(
                        CHAIN,
                        new GenericData.Record(SchemaBuilder.record("R")
                                .fields()
                                .optionalInt("g")
                                .endRecord())),
                "does not fit");
        assertThat(avro("\"long\"", 7)).isEqualTo(7L);
        assertThat(avro("\"float\"", 0.1)).isEqualTo(0.1f);
        assertThat(avro("\"double\"", Float.NaN)).isEqualTo(Double.NaN);
        assertThat(avro("\"string\"", "🚚?")).hasToString("🚚?");
    }

    @Test
    void avroWritesOnlyWhatItCanReadBack() {
        String map = "{\"type\": \"map\", \"values\": \"int\"}";
        refused(() -> written(map, Map.of("a", 1, new Utf8("a"), 2)), "a key twice");
        refused(() -> written("\"string\"", new Utf8(new byte[] {(byte) 0xe9})), "not UTF-8");
        refused(() -> written("\"string\"", CharBuffer.wrap("a\ud800")), "surrogate");
        assertThat(Rules.during(3, () -> written(map, Map.of("a", 1, new Utf8("a"), 2))))
                .hasSize(8);
    }

    @Test
    void avroReadsTheClassesThatAGeneratedSchemaNamesForItsTexts() {
        Linked linked = new Linked();
        linked.put(0, URI.create("urn:a"));
        linked.put(1, Map.of(new File("b"), 1));
        Codec<Linked> codec = Codecs.avro(Linked.class);
        byte[] bytes = Codecs.encode(codec, linked);

        Linked back = Codecs.decode(codec, bytes);

        assertThat(back.get(0)).isEqualTo(URI.create("urn:a"));
        assertThat(back.get(1)).isEqualTo(Map.of(new File("b"), 1));
        assertThat(Codecs.encode(codec, back)).isEqualTo(bytes);
        assertThat(ClassSecurityValidator.getGlobal().isTrusted(URI.class)).isFalse();
    }

    @Test
    void avroRefusesTwoTextsForOneKey() {
        Codec<Linked> codec = Codecs.avro(Linked.class);
        refused(() -> decode(codec, "00" + "04" + "026202" + "04622f04" + "00"), "a key twice");
        assertThat(decode(codec, "00" + "04" + "026202" + "04632f04" + "00").get(1))
                .isEqualTo(Map.of(new File("b"), 1, new File("c"), 2));
    }

    @Test
    void protobufStoresNoMessageThatLacksARequiredField() {
        UninterpretedOption partial = UninterpretedOption.newBuilder()
                .addName(UninterpretedOption.NamePart.newBuilder()
                        .setNamePart("a")
                        .buildPartial())
                .buildPartial();
        Codec<UninterpretedOption> codec = Codecs.protobuf(partial);
        refused(() -> Codecs.encode(codec.forUse(Use.STORED), partial), "name[0].is_extension");
        refused(() -> Codecs.encode(codec.forUse(Use.KEY), partial), "name[0].is_extension");
        assertThat(Codecs.encode(codec.forUse(Use.SINK), partial)).isEqualTo(partial.toByteArray());
        assertThat(Codecs.encode(Rules.during(3, () -> Codecs.protobuf(partial)).forUse(Use.STORED), partial))
                .isEqualTo(partial.toByteArray());
    }

    @Test
    void avroCutsNoDigitsOffALogicalType() {
        String millis = "{\"type\": \"long\", \"logicalType\": \"timestamp-millis\"}";
        Instant fine = Instant.ofEpochSecond(1, 123_456_789);
        refused(() -> avro(millis, fine), "does not fit an Avro timestamp-millis");
        refused(() -> avro("[\"null\", " + millis + "]", fine), "does not fit an Avro timestamp-millis");
        assertThat(avro(millis, Instant.ofEpochMilli(1123))).isEqualTo(1123L);
        assertThat(Rules.during(3, () -> avro(millis, fine))).isEqualTo(1123L);
    }

    @Test
    void avroCutsNoBytesOffAFixed() {
        String type = "{\"type\": \"fixed\", \"name\": \"F\", \"size\": 4}";
        Schema four = new Schema.Parser().parse(type);
        refused(() -> written(type, new GenericData.Fixed(four, new byte[6])), "6 bytes do not fit");
        assertThat(written(type, new GenericData.Fixed(four, new byte[4]))).hasSize(4);
    }

    @Test
    void protobufStoresNoExtension() {
        FeatureSet features = FeatureSet.newBuilder()
                .setExtension(JavaFeaturesProto.java_, JavaFeaturesProto.JavaFeatures.getDefaultInstance())
                .build();
        FieldOptions nested = FieldOptions.newBuilder().setFeatures(features).build();
        Codec<FieldOptions> codec = Codecs.protobuf(FieldOptions.getDefaultInstance());
        refused(() -> Codecs.encode(codec.forUse(Use.STORED), nested), "the extension pb.java would not come back");
        assertThat(Codecs.encode(codec.forUse(Use.SINK), nested)).isEqualTo(nested.toByteArray());
        assertThat(Codecs.encode(Rules.during(3, () -> Codecs.protobuf(nested)).forUse(Use.STORED), nested))
                .isEqualTo(nested.toByteArray());
        assertThat(Codecs.encode(
                        codec.forUse(Use.STORED),
                        FieldOptions.newBuilder().setLazy(true).build()))
                .hasSize(2);
    }

    @Test
    void avroDepthHasAFixedLimit() {
        Codec<GenericRecord> codec = Codecs.avro(schemaOf(CHAIN));
        GenericRecord deepest = decode(codec, "02".repeat(199) + "00");
        assertThat(Codecs.encode(codec, deepest)).hasSize(200);
        refused(() -> avro(CHAIN, deepest), "more than 200 deep");
        refused(() -> decode(codec, "02".repeat(200) + "00"), "more than 200 deep");
        refused(() -> decode(codec, "02".repeat(1_000_000)), "more than 200 deep");
    }

    @Test
    void avroStateOfTheFirstReleaseIsReadAlthoughASourceRefusesIt() {
        assertThat(decode(Codecs.avro(schemaOf(CHAIN)).forUse(Use.STORED), "02".repeat(300) + "00"))
                .isNotNull();
        Codec<GenericRecord> text = Codecs.avro(schemaOf("\"string\""));
        assertThat(decode(text.forUse(Use.STORED), "04e96f").get(0)).hasToString("\ufffdo");
        refused(() -> decode(text.forUse(Use.SOURCE), "04e96f"), "UTF-8");
    }

    @Test
    void protobufWritesOnlyWhatItCanReadBack() {
        Codec<StringValue> text = Codecs.protobuf(StringValue.getDefaultInstance());
        assertThat(Codecs.decode(text, Codecs.encode(text, StringValue.of("🚚?")))
                        .getValue())
                .isEqualTo("🚚?");
        refused(() -> Codecs.encode(text, StringValue.of("a\ud800")), "surrogate");
        Codec<Value> codec = Codecs.protobuf(Value.getDefaultInstance());
        Value value = Value.getDefaultInstance();
        for (int depth = 0; depth < 50; depth++) {
            value = listOf(value);
        }
        Value deepest = value;
        assertThat(Codecs.decode(codec, Codecs.encode(codec, deepest))).isEqualTo(deepest);
        refused(() -> Codecs.encode(codec, listOf(deepest)), "more than 100 deep");
    }

    @Test
    void aSchemaRegistrysHeaderIsNamed() {
        String reason = "schema registry's header (a zero byte and schema id 7)";
        refused(() -> decode(Codecs.avro(schemaOf("\"string\"")), "00000000070261"), reason);
        refused(() -> decode(Codecs.protobuf(Timestamp.getDefaultInstance()), "0000000007000805"), reason);
        refused(() -> decode(Codecs.json(Map.class), "00000000077b7d"), reason);
    }

    private static Value listOf(Value element) {
        return Value.newBuilder()
                .setListValue(ListValue.newBuilder().addValues(element))
                .build();
    }

    private static Schema schemaOf(String type) {
        return new Schema.Parser()
                .parse("{\"type\": \"record\", \"name\": \"R\", \"fields\": [{\"name\": \"f\", \"type\": %s}]}"
                        .formatted(type));
    }

    /// What comes back of a record's only field.
    private static Object avro(String type, Object field) {
        return Codecs.decode(Codecs.avro(schemaOf(type)), written(type, field)).get(0);
    }

    private static byte[] written(String type, Object field) {
        GenericRecord record = new GenericData.Record(schemaOf(type));
        record.put(0, field);
        return Codecs.encode(Codecs.avro(record.getSchema()), record);
    }

    private static <T> T decode(Codec<T> codec, String hex) {
        return Codecs.decode(codec, HexFormat.of().parseHex(hex));
    }

    private static void refused(Runnable attempt, String reason) {
        assertThatIllegalArgumentException().isThrownBy(attempt::run).withMessageContaining(reason);
    }
}
