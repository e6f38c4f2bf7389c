package dev.tidewater.api;

import static dev.tidewater.api.Jsons.formerly;
import static dev.tidewater.api.Jsons.read;
import static dev.tidewater.api.Jsons.written;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidewater.testing.KnownBug;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Calendar;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Dates, maps' keys, aliases and wrapped numbers in JSON.
@SuppressWarnings("JavaUtilDate") // Users' classes have them.
class JsonValuesTest {
    private static final Date DAY = new Date(1_799_366_400_000L);

    record Dated(Date day) {}

    record Counted(
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Date day) {}

    record Born(@JsonFormat(pattern = "yyMMdd") Date day) {}

    record ByDay(Map<Date, Long> all) {}

    record Totals(Map<Object, Long> all) {}

    record Statement(Map<Currency, Long> all) {}

    record Fix(@JsonAlias("speed") int kph) {}

    record Level(OptionalDouble volts) {}

    record Cents(@JsonValue long value) {}

    enum Gear {
        DRIVE,
        @JsonEnumDefaultValue
        OTHER
    }

    @ParameterizedTest
    @ValueSource(strings = {"'20270108'", "'2027-01-08'", "'20270108T010000+0100'", "'2027-W01-5'", "1799366400000"})
    void aDateIsReadAsItsText(String json) {
        assertThat(read(Dated.class, "{'day':" + json + "}").day()).isEqualTo(DAY);
        assertThat(read(Calendar.class, json).getTime()).isEqualTo(DAY);
        assertThat(read(Timestamp.class, json).getTime()).isEqualTo(DAY.getTime());
        assertThat(read(ByDay.class, "{'all':{'" + json.replace("'", "") + "':1}}")
                        .all())
                .containsOnlyKeys(DAY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"1799366400", "'1799366400'", "1799366400000000", "'2027'", "'20270230'", "'202701080930'", "0"})
    void digitsThatAreNoDateAreRefused(String json) {
        assertThatIllegalArgumentException().isThrownBy(() -> read(Dated.class, "{'day':" + json + "}"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read(ByDay.class, "{'all':{'" + json.replace("'", "") + "':1}}"));
    }

    @Test
    void aFormatSaysWhatDigitsMean() {
        assertThat(read(Counted.class, "{'day':5}").day()).isEqualTo(new Date(5));
        assertThat(written(Counted.class, new Counted(new Date(5)))).isEqualTo("{'day':5}");
        assertThat(read(Born.class, "{'day':'490108'}").day()).isEqualTo(Instant.parse("2049-01-08T00:00:00Z"));
        assertThatIllegalArgumentException().isThrownBy(() -> read(Born.class, "{'day':270108}"));
        assertThatIllegalArgumentException().isThrownBy(() -> read(Dated.class, "{'day':20270108}"));
        assertThat(formerly(() -> read(Dated.class, "{'day':'20270108'}")).day())
                .isEqualTo(new Date(20270108));
    }

    @Test
    void aDateIsTextInASinkAndStaysANumberInAKey() {
        assertThat(written(Dated.class, new Dated(DAY))).isEqualTo("{'day':'2027-01-08T00:00:00.000+00:00'}");
        assertThat(formerly(() -> written(Dated.class, new Dated(DAY)))).isEqualTo("{'day':1799366400000}");
        assertThat(written(Use.KEY, Dated.class, new Dated(new Date(5)))).isEqualTo("{'day':5}");
        assertThat(read(Use.KEY, Dated.class, "{'day':5}").day()).isEqualTo(new Date(5));
    }

    @Test
    void aJobsOwnCodecReadsTheDatesThatItHasStored() {
        for (Codec<Date> inner :
                List.of(Codecs.json(Date.class), Codecs.json(Date.class).forUse(Use.SOURCE))) {
            assertThat(Codecs.encode(inner, new Date(5))).asString(UTF_8).isEqualTo("5");
            assertThat(Codecs.decode(inner, "5".getBytes(UTF_8))).isEqualTo(new Date(5));
        }
    }

    @Test
    void aSinkIsRefusedAShapeThatItWouldNotWrite() {
        record Seen(
                @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant at) {}

        assertThat(Jsons.toleratedFlaws(Use.SINK, Seen.class))
                .singleElement()
                .asString()
                .contains("as a number");
    }

    @Test
    void aTimeOfDayIsNotBent() {
        assertThatIllegalArgumentException().isThrownBy(() -> read(Time.class, "'25:61:00'"));
        assertThat(written(Time.class, read(Time.class, "'9:30:00'"))).isEqualTo("'09:30:00'");
        assertThat(written(Time.class, read(Time.class, "'09:30:00.125'"))).isEqualTo("'09:30:00.125'");
    }

    @Test
    void keysWithNoOrderAreSortedByTheirNames() {
        Statement statement = new Statement(Map.of(Currency.getInstance("USD"), 1L, Currency.getInstance("EUR"), 2L));

        assertThat(written(Statement.class, statement)).isEqualTo("{'all':{'EUR':2,'USD':1}}");
        assertThat(written(Totals.class, new Totals(Map.of(ZoneId.of("UTC"), 1L, "A", 2L))))
                .isEqualTo("{'all':{'A':2,'UTC':1}}");
        assertThat(written(Totals.class, new Totals(Map.of(7, 1L, "A", 2L)))).isEqualTo("{'all':{'7':1,'A':2}}");
        assertThatIllegalArgumentException().isThrownBy(() -> formerly(() -> written(Statement.class, statement)));
    }

    @Test
    void namesThatDoNotTellKeysApartAreRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> written(Totals.class, new Totals(Map.of(7, 1L, "7", 2L))))
                .withMessageContaining("print as equal");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> written(Totals.class, new Totals(Map.of(new Object(), 1L))))
                .withMessageContaining("has no text");
    }

    @Test
    void aPropertyAndItsAliasMustAgree() {
        assertThat(read(Fix.class, "{'speed':5,'other':{'kph':6},'kph':5}").kph())
                .isEqualTo(5);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> read(Fix.class, "{'kph':5,'speed':6}"))
                .withMessageContaining("kph comes twice");
    }

    @Test
    void aWrappedNumberIsReadAsABareOne() {
        assertThat(read(Cents.class, "1450.0")).isEqualTo(new Cents(1450));
        assertThatIllegalArgumentException().isThrownBy(() -> read(Cents.class, "14.5"));
        assertThat(read(Level.class, "{'volts':1.5}").volts()).hasValue(1.5);
        assertThat(read(Level.class, "{'volts':null}").volts()).isEmpty();
        assertThatIllegalArgumentException().isThrownBy(() -> read(Level.class, "{'volts':1e999}"));
        assertThatIllegalArgumentException().isThrownBy(() -> read(Level.class, "{'volts':'1d'}"));
    }

    @Test
    void anEnumMayNameAConstantForUnknownNames() {
        assertThat(read(Gear.class, "'CRAWL'")).isEqualTo(Gear.OTHER);
        assertThatIllegalArgumentException().isThrownBy(() -> read(Gear.class, "0"));
    }

    record Birthday(Date day) {}

    @Test
    @KnownBug(id = "crate-6", failsWith = "the key of another job's sink")
    void aKeyWithAnEarlyDateIsReadFromATopic() {
        String key =
                Jsons.written(Use.KEY, Birthday.class, new Birthday(Date.from(Instant.parse("1990-05-01T00:00:00Z"))));

        assertThat(catchThrowable(() -> Jsons.read(Birthday.class, key)))
                .as("the key of another job's sink")
                .isNull();
    }

    record DeclaredBirthday(
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Date day) {}

    @Test
    void anotherJobsKeyWithAnEarlyDateIsReadOnceItsUnitIsDeclared() {
        Date day = Date.from(Instant.parse("1990-05-01T00:00:00Z"));
        String key = Jsons.written(Use.KEY, Birthday.class, new Birthday(day));

        assertThat(catchThrowable(() -> Jsons.read(Birthday.class, key)))
                .hasMessageContaining("add @JsonFormat(shape = NUMBER)");
        assertThat(Jsons.read(DeclaredBirthday.class, key)).isEqualTo(new DeclaredBirthday(day));
    }
}
