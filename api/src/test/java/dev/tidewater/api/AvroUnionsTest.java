package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidewater.internal.graph.Rules;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.LocalTime;
import java.util.List;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;

class AvroUnionsTest {
    /// With the conversions that a generated class has.
    private static Codec<LocalTime> millisOrMicros() {
        SpecificData model = new SpecificData();
        model.addLogicalTypeConversion(new TimeConversions.TimeMillisConversion());
        model.addLogicalTypeConversion(new TimeConversions.TimeMicrosConversion());
        return new AvroCodec<>(
                Schema.createUnion(
                        Schema.create(Schema.Type.NULL),
                        LogicalTypes.timeMillis().addToSchema(Schema.create(Schema.Type.INT)),
                        LogicalTypes.timeMicros().addToSchema(Schema.create(Schema.Type.LONG))),
                model);
    }

    @Test
    void randomRecordsGetTheBytesThatAvroGivesThem() throws IOException {
        var fields = SchemaBuilder.record("All").fields();
        Schema none = Schema.create(Schema.Type.NULL);
        for (String name : List.of("boolean", "int", "long", "float", "double", "string", "bytes")) {
            Schema one = new Schema.Parser().parse('"' + name + '"');
            fields.name(name + "0").type(one).noDefault();
            fields.name(name + "1").type(Schema.createUnion(none, one)).noDefault();
            fields.name(name + "2")
                    .type(Schema.createArray(Schema.createUnion(one, none)))
                    .noDefault();
        }
        Schema schema = fields.endRecord();
        Codec<GenericRecord> codec = Codecs.avro(schema);

        for (Object record : new RandomData(schema, 200, 1)) {
            var bytes = new ByteArrayOutputStream();
            new GenericDatumWriter<>(schema).write(record, EncoderFactory.get().directBinaryEncoder(bytes, null));
            assertThat(Codecs.encode(codec, (GenericRecord) record)).isEqualTo(bytes.toByteArray());
        }
    }

    @Test
    void aTimeTakesTheFirstBranchThatKeepsIt() {
        Codec<LocalTime> codec = millisOrMicros();
        LocalTime micro = LocalTime.ofNanoOfDay(1_000);

        assertThat(Codecs.encode(codec, LocalTime.ofNanoOfDay(1_000_000))).containsExactly(2, 2);
        assertThat(Codecs.encode(codec, micro)).containsExactly(4, 2);
        assertThat(Codecs.decode(codec, new byte[] {4, 2})).isEqualTo(micro);
        assertThat(Codecs.encode(Rules.during(3, AvroUnionsTest::millisOrMicros), micro))
                .containsExactly(2, 0);
    }

    @Test
    void oneThatNoBranchKeepsIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Codecs.encode(millisOrMicros(), LocalTime.ofNanoOfDay(1)))
                .withMessageContaining("does not fit an Avro time-micros");
    }
}
