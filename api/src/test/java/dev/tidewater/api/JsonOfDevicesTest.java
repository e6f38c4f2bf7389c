package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidewater.internal.graph.Rules;
import java.math.BigInteger;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Forms with one meaning are read from the fifth rules on. Earlier input was rejected, and must be in a replay.
class JsonOfDevicesTest {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
    @JsonSubTypes(@JsonSubTypes.Type(value = Ping.class, name = "ping"))
    interface Message {}

    record Ping(long far, Integer fuel, short gear, byte bars, BigInteger id, OptionalLong trip, List<Long> legs)
            implements Message {}

    @ParameterizedTest
    @ValueSource(strings = {"1450.0", "1.45e3", "145E+1", "14500e-1", "1450\0", "1450\n\0\0\0"})
    void aWholeNumberIsALong(String text) {
        assertThat(readNewly(long.class, text)).isEqualTo(1450);
    }

    /// With the kind last, Jackson keeps the other fields in a buffer first.
    @ParameterizedTest
    @ValueSource(strings = {"{'kind':'ping',%s}", "{%s,'kind':'ping'}"})
    void everyKindOfIntegerTakesOneWithAllItsDigits(String around) {
        String fields =
                "'far':9007199254740993.0,'fuel':-0.0,'gear':3.0,'bars':-1.0,'id':1e30,'trip':7.00,'legs':[1,2.0]";
        assertThat(readNewly(Message.class, around.formatted(fields)))
                .isEqualTo(new Ping(
                        (1L << 53) + 1,
                        0,
                        (short) 3,
                        (byte) -1,
                        BigInteger.TEN.pow(30),
                        OptionalLong.of(7),
                        List.of(1L, 2L)));
        assertThat(readNewly(int[].class, "[1,2.0,3e0]")).containsExactly(1, 2, 3);
        assertThat(readNewly(long[].class, "[9007199254740993.0,1]")).containsExactly((1L << 53) + 1, 1);
        assertThat(readNewly(short[].class, "[1,2.0]")).containsExactly(1, 2);
        assertThat(readNewly(byte[].class, "[1,2.0]")).containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "1.5",
                "1.00000000000000000001",
                "9223372036854775808.0",
                "1e19",
                "1e999999999",
                "1e-999999999",
                "1e99999999999",
                "NaN",
                "1\0 2",
                "\0"
            })
    void nothingElseIsALong(String text) {
        refused(long.class, text);
        refused(long[].class, "[" + text + "]");
    }

    @Test
    void aWholeNumberMustFit() {
        refused(int.class, "2147483648.0");
        refused(short.class, "32768.0");
        refused(byte.class, "200.0");
        refused(byte.class, "2000e-1");
        refused(byte[].class, "[200.0]");
        refused(int[].class, "[null]");
        refused(int[].class, "[3e9]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "x-UTF-16LE-BOM", "UTF-16BE", "UTF-32LE"})
    void theNulsOfAWiderEncodingStay(String charset) {
        byte[] bytes = "[7]".getBytes(Charset.forName(charset));
        assertThat(Codecs.json(int[].class).decode(bytes, 0, bytes.length)).containsExactly(7);
    }

    /// 8 January 2027 is the Friday of the first week.
    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027-01-08T09:30Z", "20270108T093000Z", "20270108t0930z", "20270108T1030+01", "20270108T150000+0530",
                        "2027-01-08T09:30:00,000Z",
                "2027-01-08T10+00:30", "2027-01-08T09.5Z", "2027-008T09:30Z", "2027008T0930Z", "2027-W01-5T09:30Z",
                        "2027W015T0930Z",
                "2027-01-08 04:30:00 -0500", "2027-01-08T04:30:00−05:00", "2027-01-08T09:30:00.000000000000Z"
            })
    void anInstantHasManyForms(String text) {
        assertThat(readNewly(Instant.class, "'" + text + "'")).isEqualTo(Instant.ofEpochSecond(1_799_400_600));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "20270108T093000",
                "20270108",
                "1799400600",
                "20270230T0930Z",
                "2027-366T09:30Z",
                "2027-W53-1T09:30Z",
                "2027-0108T09:30Z",
                "2027-01-08T09:60.5Z",
                "2027-01-08T09:30:00.0000000001Z",
                "20270108T0930+2500"
            })
    void whatNamesNoInstantIsRefused(String text) {
        refused(Instant.class, "'" + text + "'");
    }

    @Test
    void soHaveTheOtherTimes() {
        assertThat(readNewly(LocalDate.class, "'20270108'")).isEqualTo(LocalDate.of(2027, 1, 8));
        assertThat(readNewly(LocalTime.class, "'T0930,25'")).isEqualTo(LocalTime.of(9, 30, 15));
        assertThat(readNewly(OffsetTime.class, "'093000-02'"))
                .isEqualTo(OffsetTime.of(9, 30, 0, 0, ZoneOffset.ofHours(-2)));
        assertThat(readNewly(LocalDateTime.class, "'20270108T09'")).isEqualTo(LocalDateTime.of(2027, 1, 8, 9, 0));
        assertThat(readNewly(ZonedDateTime.class, "'20270108T0930+01[Europe/Berlin]'"))
                .isEqualTo(ZonedDateTime.of(2027, 1, 8, 9, 30, 0, 0, ZoneId.of("Europe/Berlin")));
        assertThat(readNewly(Duration.class, "'P2W'")).isEqualTo(Duration.ofDays(14));
        refused(LocalDate.class, "'20270108T0930'");
        refused(LocalDateTime.class, "'20270108T0930Z'");
    }

    private static <T> T readNewly(Class<T> type, String text) {
        for (int rules = 2; rules <= Rules.FOURTH; rules++) {
            Codec<T> earlier = Rules.during(rules, () -> Codecs.json(type));
            assertThatThrownBy(() -> read(earlier, text)).isInstanceOf(IllegalArgumentException.class);
        }
        return read(Codecs.json(type), text);
    }

    private static void refused(Class<?> type, String text) {
        assertThatThrownBy(() -> read(Codecs.json(type), text), "%s", text)
                .isInstanceOf(IllegalArgumentException.class);
    }

    private static <T> T read(Codec<T> codec, String text) {
        byte[] bytes = (" " + text.replace('\'', '"') + " ").getBytes(UTF_8);
        return codec.decode(bytes, 1, bytes.length - 2);
    }
}
