package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tidewater.internal.graph.Rules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZonedDateTime;
import java.util.Date;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A text is read as a number or a time only if it names one.
class JsonTextsTest {
    record Box(Long count, Object any, Map<Double, Long> byReal) {}

    @ParameterizedTest
    @ValueSource(
            classes = {
                Long[].class,
                Integer[].class,
                Short[].class,
                Byte[].class,
                Double[].class,
                Float[].class,
                Boolean[].class,
                BigDecimal[].class,
                BigInteger[].class,
                Number[].class
            })
    void noTextIsNull(Class<? extends Object[]> type) {
        refused(type, "['null']");
        refused(type, "[' ']");
        assertThat(read(type, "[null]")).containsOnlyNulls();
        assertThat(Rules.during(3, () -> read(type, "['null']"))).containsOnlyNulls();
    }

    @ParameterizedTest
    @ValueSource(classes = {long[].class, int[].class, short[].class, double[].class, boolean[].class})
    void norIsItZero(Class<?> type) {
        refused(type, "['null']");
        refused(type, "[' ']");
    }

    @ParameterizedTest
    @ValueSource(strings = {"1d", "1D", "98.6F", "1.f", " 1d "})
    void aNumberHasNoLetterAfterIt(String text) {
        for (Class<?> type : List.of(Double[].class, Float[].class, double[].class, float[].class, Number[].class)) {
            refused(type, "['" + text + "']");
        }
        refused(Box.class, "{'byReal':{'" + text + "':1}}");
        assertThat(Rules.during(3, () -> read(double.class, "'" + text + "'"))).isPositive();
    }

    record Lax(
            @JsonFormat(with = JsonFormat.Feature.READ_UNKNOWN_ENUM_VALUES_AS_NULL)
            DayOfWeek day) {}

    @Test
    void aFieldTakesNoTextForNull() {
        refused(Box.class, "{'count':'null'}");
        assertThat(read(Box.class, "{'count':null}").count).isNull();
        assertThat(read(Box.class, "{}").count).isNull();
    }

    @Test
    void whatIsExactOrAskedForIsRead() {
        assertThat(read(Box.class, "{'count':'12','any':['null','1d',1e999,2,0.5]}"))
                .isEqualTo(new Box(12L, List.of("null", "1d", new BigDecimal("1e999"), 2, 0.5), null));
        assertThat(read(double[].class, "['12',' 1.5 ','1e3','-INF','Infinity']"))
                .containsExactly(12, 1.5, 1000, Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);
        assertThat(read(long[].class, "['12',-3]")).containsExactly(12, -3);
        assertThat(read(BigDecimal.class, "'1e999'")).isEqualTo(new BigDecimal("1e999"));
        assertThat(read(Lax.class, "{'day':'SOMEDAY'}").day).isNull();
    }

    record Berlin(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm[XXX]", timezone = "Europe/Berlin")
            Instant at,

            @JsonFormat(pattern = "yyyy-MM-dd HH:mm VV") ZonedDateTime zoned,

            @JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "Europe/Berlin")
            Date date,

            @JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "Europe/Berlin")
            LocalDateTime local) {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'at':'2024-03-31 02:30'}",
                "{'zoned':'2024-03-31 02:30 Europe/Berlin'}",
                "{'date':'2024-03-31 02:30'}"
            })
    void aTimeThatItsZoneSkipsIsRefused(String json) {
        refused(Berlin.class, json);
    }

    @Test
    void otherTimesOfThatNightAreRead() {
        assertThat(read(Berlin.class, "{'at':'2024-03-31 01:59'}").at).isEqualTo("2024-03-31T00:59:00Z");
        assertThat(read(Berlin.class, "{'at':'2024-03-31 03:00'}").at).isEqualTo("2024-03-31T01:00:00Z");
        assertThat(read(Berlin.class, "{'at':'2024-03-31 02:30Z'}").at).isEqualTo("2024-03-31T02:30:00Z");
        assertThat(read(Berlin.class, "{'local':'2024-03-31 02:30'}").local).isEqualTo("2024-03-31T02:30");
        assertThat(Rules.during(3, () -> read(Berlin.class, "{'at':'2024-03-31 02:30'}")).at)
                .isEqualTo("2024-03-31T01:30:00Z");
    }

    private static <T> T read(Class<T> type, String json) {
        return Codecs.decode(
                Codecs.json(type).forUse(Use.SOURCE), json.replace('\'', '"').getBytes(UTF_8));
    }

    private static void refused(Class<?> type, String json) {
        assertThatIllegalArgumentException()
                .as("%s as %s", json, type.getSimpleName())
                .isThrownBy(() -> read(type, json))
                .withMessageContaining("not the expected JSON");
    }
}
