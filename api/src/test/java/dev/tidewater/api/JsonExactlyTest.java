package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.OptBoolean;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import dev.tidewater.internal.graph.Rules;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.util.Calendar;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TimeZone;
import java.util.function.LongSupplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// JSON makes up no value and drops none, however a class takes its properties.
class JsonExactlyTest {
    static class Aliased implements LongSupplier {
        @JsonAlias("amount")
        public long cents;

        @Override
        @JsonIgnore
        public long getAsLong() {
            return cents;
        }
    }

    static final class PartlyCreated extends Aliased {
        public final boolean isNamed;

        @JsonCreator
        PartlyCreated(@JsonProperty("shop") String shop) {
            isNamed = shop != null;
        }
    }

    @JsonDeserialize(builder = Built.Builder.class)
    record Built(long cents, int count) implements LongSupplier {
        @JsonPOJOBuilder(withPrefix = "")
        static final class Builder {
            private long cents;
            private int count = 1;

            public Builder cents(long given) {
                cents = given;
                return this;
            }

            public Builder count(int given) {
                count = given;
                return this;
            }

            public Built build() {
                return new Built(cents, count);
            }
        }

        @Override
        public long getAsLong() {
            return cents * count;
        }
    }

    static final class Prefixed implements LongSupplier {
        private long mCents;
        private int mCount = 1;

        public void setCents(long cents) {
            mCents = cents;
        }

        public void setCount(int count) {
            mCount = count;
        }

        @Override
        public long getAsLong() {
            return mCents * mCount;
        }
    }

    static final class Outer implements LongSupplier {
        @JsonUnwrapped
        public Aliased inner;

        @Override
        public long getAsLong() {
            return inner.cents;
        }
    }

    static final class InEuros extends Aliased {
        public void setEuros(long euros) {
            cents = 100 * euros;
        }
    }

    @ParameterizedTest
    @ValueSource(
            classes = {Aliased.class, PartlyCreated.class, Built.class, Prefixed.class, Outer.class, InEuros.class})
    void aMissingPrimitiveIsRefused(Class<? extends LongSupplier> type) {
        assertThat(read(type, "{'cents':100}").getAsLong()).isEqualTo(100);
        assertThat(read(type, "{'cents':0}").getAsLong()).isZero();
        refused(() -> read(type, "{'sents':100}"), "cents is missing");
        assertThat(Rules.during(3, () -> read(type, "{'sents':100}")).getAsLong())
                .isZero();
    }

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    static final class Sparse extends Aliased {}

    record Without(@JsonIgnoreProperties("cents") Aliased inner) {}

    @Test
    void aPrimitiveMayComeByItsAliasOrBeLeftOutOnPurpose() {
        assertThat(read(Aliased.class, "{'amount':7}").cents).isEqualTo(7);
        assertThat(read(PartlyCreated.class, "{'amount':7,'shop':'a'}").cents).isEqualTo(7);
        assertThat(read(Sparse.class, "{}").cents).isZero();
        assertThat(read(Without.class, "{'inner':{}}").inner.cents).isZero();
    }

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    @JsonPropertyOrder({"shop", "cents", "count", "note"})
    static final class Row {
        public String note;
        public int count = 1;
        public long cents;
        public String shop;
    }

    record Rows(
            @JsonFormat(shape = JsonFormat.Shape.ARRAY) Aliased first,
            @JsonFormat(shape = JsonFormat.Shape.ARRAY) Built second) {}

    @Test
    void anArrayMayNotEndBeforeAPrimitive() {
        refused(() -> read(Row.class, "['a']"), "cents is missing");
        refused(() -> read(Rows.class, "{'first':[]}"), "cents is missing");
        refused(() -> read(Rows.class, "{'second':[]}"), "cents is missing");
        Row row = read(Row.class, "['a',7]");
        assertThat(row.cents * row.count).isEqualTo(7);
        assertThat(read(Row[].class, "[['a',0,2,'n'],['b',1]]"))
                .extracting(each -> each.note)
                .containsExactly("n", null);
        assertThat(read(Rows.class, "{'first':[0],'second':[5]}").second).isEqualTo(new Built(5, 1));
        assertThat(Rules.during(3, () -> read(Row.class, "['a']")).cents).isZero();
    }

    static final class Checked {
        private int hz = 50;

        public void setRate(int rate) {
            hz = atLeastTen(rate);
        }
    }

    static final class CheckedPrice {
        private int mCents;

        public void setCents(int cents) {
            mCents = atLeastTen(cents);
        }
    }

    static final class Dated {
        public Integer year;

        public void setShortYear(int digits) {
            year = 1900 + atLeastTen(digits);
        }
    }

    private static int atLeastTen(int number) {
        if (number < 10) {
            throw new IllegalArgumentException("too low");
        }
        return number;
    }

    @Test
    void aSetterThatChecksIsNeededOnlyWhereAZeroWouldBeMadeUp() {
        assertThat(read(Checked.class, "{}").hz).isEqualTo(50);
        assertThat(read(Dated.class, "{'year':1999}").year).isEqualTo(1999);
        assertThat(read(CheckedPrice.class, "{'cents':10}").mCents).isEqualTo(10);
        refused(() -> read(CheckedPrice.class, "{'sents':10}"), "cents is missing");
    }

    static final class Reading {
        private boolean alarm;
        private long cents = 0;

        @JsonCreator
        Reading(@JsonProperty("temp") int temp) {
            alarm = temp > 90;
        }

        public boolean isAlarm() {
            return alarm;
        }

        public long getCents() {
            return cents;
        }
    }

    @Test
    void whatACreatorWorksOutNeedNotBeGiven() {
        assertThat(read(Reading.class, "{'temp':20,'cents':1}").isAlarm()).isFalse();
        assertThat(read(Reading.class, "{'temp':95,'cents':1}").isAlarm()).isTrue();
        refused(() -> read(Reading.class, "{'temp':95,'sents':1}"), "cents is missing");
    }

    static class Alarmed {
        private boolean alarm;

        final void judge(int temp) {
            alarm = temp > 90;
        }

        public boolean isAlarm() {
            return alarm;
        }
    }

    static final class Helped extends Alarmed {
        public long cents;

        @JsonCreator
        static Helped of(@JsonProperty("temp") int temp) {
            Helped made = new Helped();
            made.judge(temp);
            return made;
        }
    }

    @Test
    void aCreatorMayWorkAFieldOutThroughAnotherMethod() {
        assertThat(read(Helped.class, "{'temp':20,'cents':1}").isAlarm()).isFalse();
        refused(() -> read(Helped.class, "{'temp':20,'sents':1}"), "cents is missing");
    }

    static final class Sampler {
        private int hz = 50;
        private transient int taken;

        public void setRate(int rate) {
            hz = atLeastTen(rate);
        }
    }

    @Test
    void aSetterThatChecksDoesNotStandForAFieldThatItNeverSets() {
        Sampler sampler = read(Sampler.class, "{}");
        assertThat(List.of(sampler.hz, sampler.taken)).containsExactly(50, 0);
    }

    record Shops(Map<Integer, List<BigDecimal>> all) {}

    @Test
    void twoNamesForOneKeyAreRefused() {
        String twice = "{'all':{'7':[100],'007':[5]}}";
        refused(() -> read(Shops.class, twice), "7 and 007 are the same key");
        assertThat(Rules.during(3, () -> read(Shops.class, twice)).all).hasToString("{7=[5]}");
        assertThat(read(Shops.class, "{'all':{'8':[1.10],'007':[]}}").all).hasToString("{8=[1.10], 7=[]}");
        refused(() -> read(Shops.class, "{'all':{'x':[]}}"), "x");
    }

    @Test
    void aNumberWithSpacesIsNoConstant() {
        refused(() -> read(DayOfWeek.class, "' 1'"), "is no DayOfWeek");
        assertThat(read(DayOfWeek.class, "' MONDAY'")).isEqualTo(DayOfWeek.MONDAY);
        assertThat(Rules.during(3, () -> read(DayOfWeek.class, "' 1'"))).isEqualTo(DayOfWeek.TUESDAY);
    }

    record Stamp(Timestamp at) {}

    @Test
    void aTimestampLosesNoDigits() {
        refused(() -> read(Stamp.class, "{'at':'1970-01-01T00:00:01.123456Z'}"), "is no Timestamp");
        Stamp whole = read(Stamp.class, "{'at':'1970-01-01T00:00:01.123000Z'}");
        Codec<Stamp> sink = Codecs.json(Stamp.class).forUse(Use.SINK);
        assertThat(Codecs.encode(sink, whole)).asString(UTF_8).isEqualTo("{\"at\":\"1970-01-01T00:00:01.123+00:00\"}");
        assertThat(read(Stamp.class, "{'at':1123}")).isEqualTo(whole);
        whole.at.setNanos(123_456_000);
        refused(() -> Codecs.encode(sink, whole), "whole milliseconds");
    }

    record Padded(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss.SSSSSS", lenient = OptBoolean.TRUE)
            Timestamp at) {}

    @Test
    void aPatternOfSixDigitsReadsWhatItWrites() {
        Padded padded = new Padded(new Timestamp(1123));
        assertThat(Codecs.encode(Codecs.json(Padded.class).forUse(Use.SINK), padded))
                .asString(UTF_8)
                .contains("00:00:01.000123");
        assertThat(read(Padded.class, "{'at':'1970-01-01 00:00:01.000123'}")).isEqualTo(padded);
        refused(() -> read(Padded.class, "{'at':'1970-01-01 00:00:01.123000'}"), "is no Timestamp");
    }

    record Ping(
            @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss") Date at,
            @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss") List<Calendar> all,

            @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ssXXX")
            Timestamp zoned,

            @JsonFormat(pattern = "d MMMM yyyy", locale = "de")
            Date day,

            Date plain) {}

    @ParameterizedTest
    @ValueSource(strings = {"+05:00", " PM", ".750"})
    void aDateHasNoMoreThanItsPattern(String rest) {
        String at = "{'at':'1970-01-01T00:00:01" + rest + "'}";
        refused(() -> read(Ping.class, at), "is no Date");
        refused(() -> read(Ping.class, "{'all':['1970-01-01T00:00:01" + rest + "']}"), "is no Calendar");
        refused(() -> read(Ping.class, "{'zoned':'1970-01-01T00:00:01Z" + rest + "'}"), "is no Timestamp");
        assertThat(Rules.during(3, () -> read(Ping.class, at)).at).hasTime(1000);
    }

    @Test
    void aDateThatFitsItsPatternIsRead() {
        Ping ping = read(
                Ping.class,
                "{'at':' 1970-1-1T00:00:01 ','zoned':'1970-01-01T05:00:02+05:00','day':'1 Januar 1970','all':[3]}");
        assertThat(ping.at).hasTime(1000);
        assertThat(ping.zoned).hasTime(2000);
        assertThat(ping.day).hasTime(0);
        assertThat(ping.all.getFirst().getTimeInMillis()).isEqualTo(3);
    }

    @Test
    void aDateWithNoPatternIsReadWholeToo() {
        assertThat(read(Ping.class, "{'plain':'Thu, 01 Jan 1970 00:00:01 GMT'}").plain)
                .hasTime(1000);
        assertThat(read(Ping.class, "{'plain':'1970-01-01T05:00:01+05:00'}").plain)
                .hasTime(1000);
        assertThat(read(Ping.class, "{'plain':'1970-01-02'}").plain).hasTime(86_400_000);
        assertThat(Jsons.formerly(() -> read(Ping.class, "{'plain':'1000'}")).plain)
                .hasTime(1000);
        refused(() -> read(Ping.class, "{'plain':'1000'}"), "has no unit");
        refused(() -> read(Ping.class, "{'plain':'Thu, 01 Jan 1970 00:00:01 +0000 PM'}"), "is no Date");
    }

    record Zoned(
            @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ssX") Date at) {}

    @Test
    void anOffsetOfWholeHoursFitsASingleX() {
        for (String time : List.of(
                "1970-01-01T01:00:01+01:00",
                "1970-01-01T01:00:01+0100",
                "1970-01-01T01:00:01+01",
                "1970-01-01T00:00:01+00:00",
                "1970-01-01T00:00:01Z",
                "1969-12-31T19:00:01-05:00")) {
            assertThat(read(Zoned.class, "{'at':'" + time + "'}").at).as(time).hasTime(1000);
        }
    }

    @Test
    void aSingleXDropsNothingElse() {
        for (String offset : List.of("+05:30", "+0530", "+01:00:30", "+01:00 PM", "+01:0", "+01000", "Z00", "Z:00")) {
            refused(() -> read(Zoned.class, "{'at':'1970-01-01T01:00:01" + offset + "'}"), "is no Date");
        }
    }

    record Fine(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss.SSS") Date at) {}

    @Test
    void halfASecondIsNotFiveMilliseconds() {
        refused(() -> read(Fine.class, "{'at':'1970-01-01 00:00:01.5'}"), "is no Date");
        refused(() -> read(Fine.class, "{'at':'1970-01-01 00:00:01.05'}"), "is no Date");
        assertThat(read(Fine.class, "{'at':'1970-01-01 00:00:01.005'}").at).hasTime(1005);
        assertThat(read(Fine.class, "{'at':'1970-01-01 00:00:01.0'}").at).hasTime(1000);
    }

    record Keyed(Map<Byte, Long> bytes, Map<Float, Long> reals, Map<Date, Long> dates, Map<DayOfWeek, Long> days) {}

    @Test
    void aMapsKeysAreNotBentToFit() {
        refused(() -> read(Keyed.class, "{'bytes':{'200':1}}"), "200 is no Byte");
        refused(() -> read(Keyed.class, "{'reals':{'1e99':1}}"), "1e99 is no Float");
        refused(() -> read(Keyed.class, "{'dates':{'1970-01-01T00:00:01.123456Z':1}}"), "is no Date");
        refused(() -> read(Keyed.class, "{'days':{'1':1}}"), "DayOfWeek");
        Keyed keyed = read(Keyed.class, "{'bytes':{'-56':1,'127':2},'reals':{'Infinity':3},'days':{'MONDAY':4}}");
        assertThat(keyed).hasToString("Keyed[bytes={-56=1, 127=2}, reals={Infinity=3}, dates=null, days={MONDAY=4}]");
        assertThat(Rules.during(3, () -> read(Keyed.class, "{'bytes':{'200':1}}")).bytes)
                .hasToString("{-56=1}");
    }

    @Test
    void anUnknownTimeZoneIsNotGmt() {
        refused(() -> read(TimeZone.class, "'Europe/Berlinn'"), "is no TimeZone");
        refused(() -> read(TimeZone.class, "'+05:00'"), "is no TimeZone");
        for (String id : List.of("GMT", "UTC", "Europe/Berlin", "GMT+05:00")) {
            assertThat(read(TimeZone.class, "'" + id + "'").getID()).isEqualTo(id);
        }
        assertThat(read(TimeZone.class, "'GMT+5'").getID()).isEqualTo("GMT+05:00");
        assertThat(Rules.during(3, () -> read(TimeZone.class, "'Europe/Berlinn'"))
                        .getID())
                .isEqualTo("GMT");
    }

    static final class Real {
        public double value;
    }

    @Test
    void anArraysElementsAreNotBentToFit() {
        refused(() -> read(byte[].class, "[200]"), "200 is no byte");
        refused(() -> read(boolean[].class, "[7]"), "7 is no boolean");
        refused(() -> read(Real.class, "{'value':1e999}"), "is no double");
        assertThat(read(byte[].class, "[-56,127]")).containsExactly(-56, 127);
        assertThat(read(byte[].class, "'yA=='")).containsExactly(-56);
        assertThat(Rules.during(3, () -> read(byte[].class, "[200]"))).containsExactly(-56);
    }

    record Sales(Map<BigDecimal, Long> byPrice, List<Map<BigDecimal, Long>> nested) {}

    @Property(tries = 100, seed = "1")
    void everyEntryOfAMapIsWritten(@ForAll long seed) {
        Random random = new Random(seed);
        Map<BigDecimal, Long> byPrice = new HashMap<>();
        for (int i = 0; i < 8; i++) {
            byPrice.put(BigDecimal.valueOf(random.nextInt(3)).setScale(random.nextInt(3)), random.nextLong());
        }
        Sales sales = new Sales(byPrice, List.of(byPrice));
        assertThat(read(Sales.class, write(sales))).isEqualTo(sales);
    }

    @Test
    void keysThatCompareAsEqualHaveAFixedOrder() {
        Sales sales =
                new Sales(Map.of(new BigDecimal("2.50"), 2L, new BigDecimal("2.5"), 3L, BigDecimal.TEN, 1L), null);
        assertThat(write(sales)).isEqualTo("{\"byPrice\":{\"2.5\":3,\"2.50\":2,\"10\":1},\"nested\":null}");
    }

    private static <T> T read(Class<T> type, String json) {
        return Codecs.decode(
                Codecs.json(type).forUse(Use.SOURCE), json.replace('\'', '"').getBytes(UTF_8));
    }

    private static String write(Sales sales) {
        return new String(Codecs.encode(Codecs.json(Sales.class).forUse(Use.SINK), sales), UTF_8);
    }

    private static void refused(Runnable attempt, String reason) {
        assertThatIllegalArgumentException().isThrownBy(attempt::run).withMessageContaining(reason);
    }
}
