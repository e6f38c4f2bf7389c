package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Headers;
import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A record is its ordinal, its key, its value or `-` for a tombstone, and any header. A vacant offset is `_`.
class CompactedOutputTest {
    private static final List<String> DUE = List.of("0a1", "1b1", "2a2h", "3b-");

    @ParameterizedTest
    @CsvSource({
        "0a1 1b1 2a2h 3b-, NONE, false",
        "_ _ 2a2h 3b-, NONE, false",
        "_ _ 2a2h _, NONE, false",
        "_ 2a2h 3b-, LOST, false",
        "0a1 1b1 _ 3b-, LOST, false",
        "_ 1b1 2a2h, LOST, true",
        "_ _ _ _, LOST, true",
        "_ _ 2a9h 3b-, ALTERED, false",
        "_ _ 2a2 3b-, ALTERED, false",
        "_ _ 2a2h 2a2h 3b-, DOUBLED, false",
        "_ _ 2a2h 3b- 4a3, SURPLUS, false"
    })
    void onlyWhatCompactionMayRemoveMayBeMissing(String sink, String verdict, boolean waits) {
        AtomicLong vacancies = new AtomicLong();
        BinOutput output = new CompactedOutput(new Partition("out", 0), Rollbacks.NONE, vacancies::get, true);
        DUE.stream()
                .map(CompactedOutputTest::parse)
                .forEach(due -> output.expect(due.key(), due.value(), due.headers(), 0));
        for (String record : sink.split(" ", -1)) {
            if (record.equals("_")) {
                vacancies.incrementAndGet();
            } else {
                output.find(parse(record), 1);
            }
        }
        assertThat(output.isWaiting()).isEqualTo(waits);
        assertThat(output.judge("", _ -> false)
                        .map(found -> found.kind().name())
                        .orElse("NONE"))
                .isEqualTo(verdict);
    }

    @ParameterizedTest
    @CsvSource({"true, NONE", "false, ALTERED"})
    void anUndoneLayoutsValueMustNotStayTheLastOfItsKey(boolean isReplaced, String verdict) {
        var output = new CompactedOutput(new Partition("out", 0), Rollbacks.NONE, () -> 0, true);
        Emission due = parse("0a1");
        output.expect(due.key(), due.value(), due.headers(), 0);
        (isReplaced ? List.of("0a9", "0a1") : List.of("0a1", "0a9")).forEach(record -> {
            if (record.equals("0a9")) {
                output.findUndone(parse(record));
            } else {
                output.find(parse(record), 1);
            }
        });
        assertThat(output.judge("", _ -> false)
                        .map(found -> found.kind().name())
                        .orElse("NONE"))
                .isEqualTo(verdict);
    }

    private static Emission parse(String record) {
        return new Emission(
                record.substring(1, 2).getBytes(UTF_8),
                record.charAt(2) == '-' ? null : record.substring(2, 3).getBytes(UTF_8),
                record.length() > 3 ? Headers.NONE.with("h", "") : Headers.NONE,
                0,
                record.charAt(0) - '0',
                0);
    }
}
