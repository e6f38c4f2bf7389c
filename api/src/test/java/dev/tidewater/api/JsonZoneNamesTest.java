package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonZoneNamesTest {
    record Call(
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm z") Instant at,
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm z") ZonedDateTime zoned,
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm zzzz") Instant inFull,

            @JsonFormat(pattern = "yyyy-MM-dd HH:mm 'zone' VV")
            Instant byId) {}

    private static Call read(String field, String text) {
        return Jsons.read(Call.class, "{'%s':'%s'}".formatted(field, text));
    }

    @ParameterizedTest
    @CsvSource({
        "2024-07-01 12:00 EST, 2024-07-01T17:00:00Z",
        "2024-07-01 12:00 EDT, 2024-07-01T16:00:00Z",
        "2024-01-01 12:00 EST, 2024-01-01T17:00:00Z",
        "2024-01-01 12:00 EDT, 2024-01-01T16:00:00Z",
        "2024-11-03 01:30 EDT, 2024-11-03T05:30:00Z",
        "2024-11-03 01:30 EST, 2024-11-03T06:30:00Z",
        "2024-07-01 12:00 MST, 2024-07-01T19:00:00Z",
        "2024-07-01 12:00 PST, 2024-07-01T20:00:00Z",
        "2024-07-01 12:00 CET, 2024-07-01T11:00:00Z",
        "2024-07-01 12:00 CEST, 2024-07-01T10:00:00Z",
        "2024-01-01 12:00 AEST, 2024-01-01T02:00:00Z",
        "2024-07-01 12:00 JST, 2024-07-01T03:00:00Z",
        "2024-07-01 12:00 GMT, 2024-07-01T12:00:00Z",
        "2024-07-01 12:00 UTC, 2024-07-01T12:00:00Z",
        "2024-07-01 12:00 ET, 2024-07-01T16:00:00Z",
        "2024-07-01 12:00 America/New_York, 2024-07-01T16:00:00Z"
    })
    void aNameSaysWhetherItIsSummerTime(String text, Instant meant) {
        assertThat(read("at", text).at).isEqualTo(meant);
        assertThat(read("zoned", text).zoned.toInstant()).isEqualTo(meant);
        assertThat(read("zoned", text).zoned.toLocalDateTime())
                .isEqualTo(LocalDateTime.parse(text.substring(0, 16).replace(' ', 'T')));
    }

    @Test
    void soDoesALongName() {
        assertThat(read("inFull", "2024-07-01 12:00 Eastern Standard Time").inFull)
                .isEqualTo("2024-07-01T17:00:00Z");
    }

    @Test
    void aRegionKeepsItsRules() {
        assertThat(read("byId", "2024-07-01 12:00 zone CET").byId).isEqualTo("2024-07-01T10:00:00Z");
        assertThat(read("zoned", "2024-07-01 12:00 EDT").zoned.getZone()).isEqualTo(ZoneId.of("America/New_York"));
    }

    @Test
    void earlierInputReplaysAsItDid() {
        assertThat(Jsons.formerly(() -> read("at", "2024-07-01 12:00 EST")).at).isEqualTo("2024-07-01T16:00:00Z");
    }
}
