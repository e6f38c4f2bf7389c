package dev.tidewater.core.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.Effort;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Json;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlierReportsTest {
    /// A leader hears such reports during a rolling upgrade.
    @Test
    void aReportOfTheSixthFormatHasNoEffort() {
        byte[] sent = """
                {"type":"Headway","writer":7,"lanes":[],"bottleneck":"DISK","pauseMs":30}""".getBytes(UTF_8);

        assertThat(Json.read(sent, WorkerMessage.class))
                .isEqualTo(new WorkerMessage.Headway(7, List.of(), Bottleneck.DISK, 30, false, Effort.UNKNOWN));
    }
}
