package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Api;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.Int64Value;
import dev.tidewater.internal.registry.SchemaAwaited;
import dev.tidewater.internal.registry.SchemaSource;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.internal.registry.SinkSchema;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The bytes here are worked out from the specifications of Avro, Protobuf and Confluent's wire format.
class FramedCodecTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String ID = "0000000107";
    private static final String MILLIS = "{'type':'long','logicalType':'timestamp-millis'}";
    private static final String MICROS = "{'type':'long','logicalType':'timestamp-micros'}";

    private static <T> Codec<T> framed(Codec<T> plain, SchemaText held) {
        Schemas schemas = new Schemas();
        schemas.readFrom(new SchemaSource() {
            @Override
            public SchemaText schemaOf(int id) {
                if (id != 263) {
                    throw new SchemaAwaited("schema " + id);
                }
                return held;
            }

            @Override
            public int idOf(SinkSchema schema) {
                return 263;
            }
        });
        return schemas.during(
                () -> Schemas.underSubject("s", () -> Codecs.registry(plain).forUse(Use.SINK)));
    }

    private static String record(String name, String fields) {
        return "{'type':'record','name':'%s','fields':[%s]}"
                .formatted(name, fields)
                .replace('\'', '"');
    }

    private static GenericRecord read(String wanted, String written, String hex) {
        return Codecs.decode(
                framed(Codecs.avro(new Schema.Parser().parse(wanted)), SchemaText.of(SchemaText.AVRO, written)),
                HEX.parseHex(ID + hex));
    }

    @Test
    void fieldsAreDroppedDefaultedWidenedAndRenamed() {
        String wanted = record(
                "R",
                "{'name':'n','type':'long'},{'name':'unit','type':'string','default':'km'},"
                        + "{'name':'now','type':'string','aliases':['was']}");
        String written = record(
                "other.R", "{'name':'was','type':'string'},{'name':'gone','type':'double'},{'name':'n','type':'int'}");

        assertThat(read(wanted, written, "0261" + "00".repeat(8) + "54"))
                .hasToString("{\"n\": 42, \"unit\": \"km\", \"now\": \"a\"}");
    }

    @Test
    void recordsDoNotShareADefault() {
        String wanted = record("R", "{'name':'tags','type':{'type':'array','items':'int'},'default':[1]}");
        Codec<GenericRecord> codec =
                framed(Codecs.avro(new Schema.Parser().parse(wanted)), SchemaText.of(SchemaText.AVRO, record("R", "")));
        ((List<?>) Codecs.decode(codec, HEX.parseHex(ID)).get("tags")).clear();

        assertThat(Codecs.decode(codec, HEX.parseHex(ID))).hasToString("{\"tags\": [1]}");
    }

    @Test
    void aGeneratedClassIsReadFromAnOlderSchema() {
        String older = record(
                "Priced",
                "{'name':'day','type':{'type':'int','logicalType':'date'}},{'name':'tip','type':'null'},"
                        + "{'name':'price','type':{'type':'bytes','logicalType':'decimal','precision':4,'scale':2}}");
        Priced priced = Codecs.decode(
                framed(Codecs.avro(Priced.class), SchemaText.of(SchemaText.AVRO, older)), HEX.parseHex(ID + "040207"));

        assertThat(priced.get("day")).isEqualTo(LocalDate.of(1970, 1, 3));
    }

    @Test
    void importsAreResolved() {
        String inner = record("geo.Point", "{'name':'x','type':'int'}");
        SchemaText held = new SchemaText(
                SchemaText.AVRO,
                List.of(
                        new SchemaText.File("geo.Point", inner, List.of()),
                        new SchemaText.File(
                                "", record("R", "{'name':'at','type':'geo.Point'}"), List.of("geo.Point"))));
        Schema wanted = new Schema.Parser().parse(record("R", "{'name':'at','type':" + inner + "}"));

        assertThat(Codecs.decode(framed(Codecs.avro(wanted), held), HEX.parseHex(ID + "06")))
                .hasToString("{\"at\": {\"x\": 3}}");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "R | {'name':'at','type':" + MICROS
                        + "}          | 02   | a timestamp-micros would be taken for a timestamp-millis",
                "R | {'name':'at','type':['null'," + MICROS + "]} | 0202 | in R.at, a timestamp-micros",
                "R | {'name':'other','type':'long'}               | 02   | missing required field at",
                "R | {'name':'at','type':'string'}                | 00   | Found string, expecting long",
                "R | {'name':'at','type':['null','long']}         | 00   | Found null, expecting long",
                "Q | {'name':'at','type':'long'}                  | 02   | it is of the record Q",
                "R | {'name':'at','type':'long'}                  | 0202 | bytes are left over",
                "R | {'name':'at','type':'nothing'}               | 02   | schema 263 cannot be read"
            })
    void whatWouldBeMisreadIsRefused(String name, String field, String hex, String reason) {
        assertThatThrownBy(() -> read(record("R", "{'name':'at','type':" + MILLIS + "}"), record(name, field), hex))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(reason);
    }

    @Test
    void anAliasLetsAnotherRecordIn() {
        String wanted =
                record("R", "{'name':'n','type':'int'}").replace("\"R\"", "\"R\",\"aliases\":[\"flink.record\"]");

        assertThat(read(wanted, record("flink.record", "{'name':'n','type':'int'}"), "02")
                        .get("n"))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "00000001", "7b2261223a317d", "00ffffffff02"})
    void bytesWithoutAHeaderAreRefusedWithNoWait(String hex) {
        assertThatThrownBy(() -> Codecs.decode(numbers(""), HEX.parseHex(hex)))
                .hasMessageContaining("does not start with a zero byte and a schema id");
    }

    @Test
    void aSchemaOfAnotherTypeIsRefused() {
        Codec<Int64Value> codec = framed(Codecs.protobuf(Int64Value.of(0)), SchemaText.of("JSON", "{}"));

        assertThatThrownBy(() -> Codecs.decode(codec, HEX.parseHex(ID + "00"))).hasMessageContaining("type is JSON");
    }

    private static Codec<Int64Value> numbers(String proto) {
        return framed(Codecs.protobuf(Int64Value.of(0)), SchemaText.of(SchemaText.PROTOBUF, proto));
    }

    @Test
    void theWayToAMessageIsFollowedThroughSource() {
        Codec<Int64Value> codec = numbers("""
                syntax = "proto3"; // message Wrong {
                option (note) = "message Wrong { \\" {";
                /* message
                   Wrong { */
                enum Kind { NONE = 0; }
                message First { oneof message { string message = 1 [(a) = { b: 'x}' }]; } }
                message Outer{ enum E { A = 0; } message Skipped {} message Int64Value { int64 value = 1; } }
                """);

        assertThat(Codecs.decode(codec, HEX.parseHex(ID + "040202" + "082a")).getValue())
                .isEqualTo(42);
        assertThatThrownBy(() -> Codecs.decode(codec, HEX.parseHex(ID + "00082a")))
                .hasMessageContaining("the message 'First'");
        assertThatThrownBy(() -> Codecs.decode(codec, HEX.parseHex(ID + "0204082a")))
                .hasMessageContaining("a message that its schema lacks");
        assertThatThrownBy(() -> Codecs.decode(codec, HEX.parseHex(ID))).hasMessageContaining("does not say which");
    }

    @Test
    void aSinkWritesTheWayToItsMessage() {
        SchemaText none = SchemaText.of(SchemaText.PROTOBUF, "");
        var nested = DescriptorProto.ReservedRange.getDefaultInstance();
        int outer = DescriptorProto.getDescriptor().getIndex();

        assertThat(Codecs.encode(framed(Codecs.protobuf(Api.getDefaultInstance()), none), Api.getDefaultInstance()))
                .isEqualTo(HEX.parseHex(ID + "00"));
        assertThat(Codecs.encode(numbers(""), Int64Value.of(42))).isEqualTo(HEX.parseHex(ID + "0204" + "082a"));
        assertThat(Codecs.encode(framed(Codecs.protobuf(nested), none), nested))
                .isEqualTo(HEX.parseHex(ID + "04" + HEX.toHexDigits((byte) (2 * outer)) + "02"));
    }

    @Test
    void inStateItIsItsPlainCodecAndAloneItIsRefused() {
        Codec<Int64Value> declared = Codecs.registry(Codecs.protobuf(Int64Value.of(0)));

        assertThat(Codecs.encode(declared.forUse(Use.STORED), Int64Value.of(42)))
                .isEqualTo(HEX.parseHex("082a"));
        assertThatThrownBy(() -> Codecs.encode(declared, Int64Value.of(42))).hasMessageContaining("pass forUse on");
        assertThatThrownBy(() -> Codecs.registry(Codecs.strings())).hasMessageContaining("Codecs.avro");
    }
}
