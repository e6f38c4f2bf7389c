package dev.tidewater.testkit;

import static dev.tidewater.testkit.Jobs.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.SortedEntries;
import dev.tidewater.api.SortedMapState;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;

class SortedMapTest {
    private final AtomicInteger keysDecoded = new AtomicInteger();
    private final Codec<Long> counted = Codecs.mapped(
            Codecs.longs(),
            key -> {
                keysDecoded.incrementAndGet();
                return key;
            },
            key -> key);
    private final SortedMapState<Long, String> state = new SortedMapState<>("map", counted, TEXT);
    private final JobTester tester = Jobs.tester(in -> in.process("p", Jobs.function(this::obey, state)));

    private void obey(String command, Context<String, String> context) {
        SortedEntries<Long, String> map = context.map(state);
        String[] words = command.split(" ", -1);
        long from = Long.parseLong(words[1]);
        long to = Long.parseLong(words[2]);
        switch (words[0]) {
            case "put" -> LongStream.range(from, to).forEach(key -> map.put(2 * key, command));
            case "remove" -> map.between(2 * from, 2 * to).forEach(entry -> map.remove(entry.getKey()));
            default ->
                context.emit(show(map.between(from, to), map, map.descending(), map.from(from), map.descendingFrom(to))
                        + map.get(from));
        }
    }

    private static String show(Iterable<Map.Entry<Long, String>> whole, Iterable<?>... starts) {
        List<Object> shown = new ArrayList<>();
        whole.forEach(shown::add);
        for (Iterable<?> entries : starts) {
            shown.add(
                    StreamSupport.stream(entries.spliterator(), false).limit(40).toList());
        }
        return shown.toString();
    }

    @Test
    void itEqualsATreeMapWhileItGrowsAndShrinks() {
        Random random = new Random(1);
        TreeMap<Long, String> model = new TreeMap<>();
        List<String> expected = new ArrayList<>();
        for (int i = 0; i < 240; i++) {
            long from = random.nextInt(-1_500, 1_500);
            long to = from + random.nextInt(1 << random.nextInt(10));
            if (random.nextInt(10) < (i / 60 % 2 == 0 ? 9 : 1)) {
                String command = "put " + from + " " + to;
                tester.send("in", "k", command);
                LongStream.range(from, to).forEach(key -> model.put(2 * key, command));
            } else {
                tester.send("in", "k", "remove " + from + " " + to);
                model.subMap(2 * from, 2 * to).clear();
            }
            tester.send("in", "k", "read " + from + " " + to);
            expected.add(show(
                            model.subMap(from, to).entrySet(),
                            model.entrySet(),
                            model.descendingMap().entrySet(),
                            model.tailMap(from).entrySet(),
                            model.descendingMap().tailMap(to).entrySet())
                    + model.get(from));
        }
        tester.send("in", "k", "remove -9999 9999");

        assertThat(tester.output("out", TEXT, TEXT)).map(Emitted::value).isEqualTo(expected);
        assertThat(tester.stateSize()).isZero();
    }

    @Test
    void aPutComparesFewKeys() {
        tester.send("in", "k", "put 0 20000");
        keysDecoded.set(0);
        tester.send("in", "k", "put -1 0");
        assertThat(keysDecoded).hasValueBetween(1, 20);
    }

    @Test
    void keysThatTieButDifferAreRejected() {
        var prices = new SortedMapState<>("prices", Codecs.mapped(TEXT, BigDecimal::new, BigDecimal::toString), TEXT);
        JobTester job = Jobs.tester(in -> in.process(
                "p", Jobs.function((value, context) -> context.map(prices).put(new BigDecimal(value), value), prices)));
        job.send("in", "k", "1.0");
        job.send("in", "k", "1.00");
        assertThat(job.rejects()).singleElement().asString().contains("compare as equal");
    }
}
