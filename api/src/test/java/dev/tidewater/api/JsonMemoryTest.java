package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.tidewater.internal.graph.Rules;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// What JSON reads as does not depend on what the process has read before, under any rules.
class JsonMemoryTest {
    record Report(Map<String, Long> signals) {}

    record Call(@JsonFormat(pattern = "yyyy-MM-dd HH:mm z") Date at) {}

    @ParameterizedTest
    @CsvSource({"1, STORED", "3, SOURCE", "4, SOURCE", "5, SOURCE", "6, SOURCE", "6, KEY", "6, STORED"})
    void namesWithLikeHashesAreRead(int rules, Use use) {
        Codec<Report> codec =
                Rules.during(rules, () -> Codecs.json(Report.class).forUse(use));
        Random random = new Random(1);
        for (int report = 0; report < 40_000; report++) {
            StringJoiner json = new StringJoiner(",", "{\"signals\":{", "}}");
            String module = "cell_voltage_r%02d_m%02d".formatted(random.nextInt(20), random.nextInt(20));
            int first = 5 * random.nextInt(4);
            for (int cell = first; cell < first + 5; cell++) {
                json.add("\"%s_c%02d\":3600".formatted(module, cell));
            }
            assertThat(read(codec, json.toString()).signals()).hasSize(5);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6})
    void aDamagedNameIsNotTakenForOneThatWasReadBefore(int rules) {
        Codec<Report> codec = Rules.during(rules, () -> Codecs.json(Report.class));
        read(codec, "{\"signals\":{\"rpm\":1}}");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> read(codec, "{\"signals\":{\"ÿrpm\":1}}"))
                .withMessageContaining("Invalid UTF-8");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6})
    void aZonesShortNameDoesNotDependOnTheZoneBefore(int rules) {
        Codec<Call> codec = Rules.during(rules, () -> Codecs.json(Call.class));
        read(codec, "{\"at\":\"2027-01-08 12:00 China Standard Time\"}");

        assertThat(read(codec, "{\"at\":\"2027-01-08 12:00 CST\"}").at())
                .isEqualTo(Instant.parse("2027-01-08T18:00:00Z"));
    }

    private static <T> T read(Codec<T> codec, String json) {
        return Codecs.decode(codec, json.getBytes(ISO_8859_1));
    }
}
