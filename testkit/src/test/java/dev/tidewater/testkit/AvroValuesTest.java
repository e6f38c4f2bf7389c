package dev.tidewater.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;

class AvroValuesTest {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final Schema LAP = schema("{'name':'driver','type':'string'},{'name':'kph','type':'int'}");

    record Signal(GenericRecord report, Map.Entry<?, ?> reading) {}

    private static Schema schema(String fields) {
        return new Schema.Parser().parse(("{'type':'record','name':'R','fields':[" + fields + "]}").replace('\'', '"'));
    }

    private static GenericRecord recordOf(Schema schema, Object... fields) {
        GenericRecord record = new GenericData.Record(schema);
        for (int i = 0; i < fields.length; i++) {
            record.put(i, fields[i]);
        }
        return record;
    }

    private static boolean passes(String fromType, String toType, Object value) {
        Schema from = schema("{'name':'a','type':" + fromType + "}");
        Schema to = schema("{'name':'a','type':" + toType + "}");
        JobTester tester = Defined.tester(
                flow -> flow.source("in", TEXT, Codecs.avro(from)).sink("out", Codecs.avro(to)));
        tester.send("in", "k", recordOf(from, value));
        return tester.rejects().isEmpty();
    }

    @Test
    void aNumberIsNotWrittenInAnotherScaleOrUnit() {
        String cents = "{'type':'bytes','logicalType':'decimal','precision':9,'scale':2}";
        String millis = "{'type':'array','items':{'type':'long','logicalType':'timestamp-millis'}}";
        ByteBuffer amount = ByteBuffer.wrap(new byte[] {45});

        assertThat(passes(cents, cents.replace("2", "4"), amount)).isFalse();
        assertThat(passes(millis, millis.replace("millis", "micros"), List.of(5L)))
                .isFalse();
        assertThat(passes(cents, "['null'," + cents.replace("9", "12") + "]", amount))
                .isTrue();
        assertThat(passes(millis, "{'type':'array','items':'long'}", List.of(5L)))
                .isTrue();
    }

    @Test
    void readingATextThroughAViewIsNoChange() {
        Schema report = schema("{'name':'notes','type':{'type':'map','values':'string'}}");
        JobTester tester = Defined.tester(flow -> flow.source("in", TEXT, Codecs.avro(report))
                .flatMap(
                        "each",
                        whole -> ((Map<?, ?>) whole.get(0))
                                .entrySet().stream()
                                        .map(entry -> new Signal(whole, entry))
                                        .toList())
                .map(signal -> signal.reading().getValue().toString())
                .sink("out", TEXT));
        tester.send("in", "k", recordOf(report, Map.of("a", "hot", "b", "cold")));

        assertThat(Defined.output(tester)).containsExactly("hot", "cold");
    }

    @Test
    void aChangedTextIsStillKeptFromOtherReaders() {
        JobTester tester = Defined.tester(flow -> {
            var laps = flow.source("in", TEXT, Codecs.avro(LAP));
            laps.map(lap -> ((Utf8) lap.get(0)).set("eve").toString()).sink("renamed", TEXT);
            laps.map(lap -> ((Utf8) lap.get(0)).set(new Utf8("bob")).toString()).sink("overwritten", TEXT);
            laps.map(lap -> ((Utf8) lap.get(0)).setByteLength(1).toString()).sink("cut", TEXT);
            laps.map(lap -> lap.get(0).toString()).sink("out", TEXT);
        });
        tester.send("in", "k", recordOf(LAP, "ann", 1));

        assertThat(Defined.output(tester)).containsExactly("ann");
    }

    record Menu(Map<?, ?> prices, Set<?> items) {}

    @Test
    void theCopyOfAChangedMapStillFindsKeysByText() {
        Schema menu = schema("{'name':'prices','type':{'type':'map','values':'long'}}");
        JobTester tester = Defined.tester(flow -> {
            var menus = flow.source("in", TEXT, Codecs.avro(menu))
                    .map(read -> (HashMap<?, ?>) read.get(0))
                    .map(prices -> new Menu(prices, prices.keySet()));
            menus.map(each -> "" + each.items().remove("tea")).sink("removed", TEXT);
            menus.map(each -> each.prices().remove("tea") + " " + each.items()).sink("out", TEXT);
        });
        tester.send("in", "k", recordOf(menu, Map.of("tea", 7L, "rum", 9L)));

        assertThat(Defined.output(tester)).containsExactly("7 [rum]");
    }

    @Test
    void aRankingListsEachIdOnce() {
        JobTester tester = Defined.tester(flow -> flow.source("in", TEXT, Codecs.ints())
                .map(kph -> recordOf(LAP, kph < 90 ? "bob" : "ann", kph))
                .aggregate(
                        "fastest",
                        Aggregate.top(
                                3,
                                Comparator.comparing((GenericRecord lap) -> (Integer) lap.get(1)),
                                lap -> lap.get(0),
                                Codecs.avro(LAP)))
                .map(top -> top.stream()
                        .map(lap -> lap.get(0) + " " + lap.get(1))
                        .toList()
                        .toString())
                .sink("out", TEXT));
        List.of(80, 90, 99).forEach(kph -> tester.send("in", "k", kph));

        assertThat(Defined.output(tester)).endsWith("[ann 99, bob 80]");
    }
}
