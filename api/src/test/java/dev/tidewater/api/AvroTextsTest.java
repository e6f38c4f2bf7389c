package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;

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
