package dev.tidewater.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CountsTest {
    @Test
    void eachNameThatIsShownHasItsWholeCount() {
        Random random = new Random(1);
        List<String> events = IntStream.range(0, 5_000)
                .mapToObj(i -> "name-" + (10 + i % 50))
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(events, random);
        List<Counts> bins = Stream.generate(Counts::new).limit(16).toList();
        events.forEach(name -> bins.get(random.nextInt(bins.size())).add(name, 1));

        Map<String, Long> expected = new TreeMap<>(Map.of(Counts.OTHER, 1_800L));
        IntStream.range(10, 42).forEach(i -> expected.put("name-" + i, 100L));
        assertThat(Counts.total(bins.stream().map(CountsTest::byName))).isEqualTo(expected);
    }

    private static Map<String, Long> byName(Counts counts) {
        Map<String, Long> byName = new TreeMap<>();
        counts.forEach(byName::put);
        return byName;
    }
}
