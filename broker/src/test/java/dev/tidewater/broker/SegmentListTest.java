package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.LogSegments;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentListTest {
    @Test
    void aRollSyncsTheClosedSegmentBeforeTheListGivesItsSize(@TempDir Path dir) throws IOException {
        Files.writeString(dir.resolve(SegmentList.FILE), "0 0");
        LogSegments segments = new LogSegments(new TopicPartition("pulse", 0));
        try (LogSegment closed = open(dir, 0);
                LogSegment next = open(dir, 1);
                Recording syncs = new Recording()) {
            segments.add(closed);
            closed.append(0, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
            syncs.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            syncs.start();

            var _ = SegmentList.add(segments, next);

            syncs.stop();
            assertThat(SegmentList.read(dir)).isEqualTo(Map.of(0L, (long) closed.size(), 1L, 0L));
            assertThat(synced(syncs, dir)).first().isEqualTo(closed.log().file().toString());
        }
    }

    private static LogSegment open(Path dir, long base) throws IOException {
        return LogSegment.open(dir.toFile(), base, new LogConfig(Map.of()), Time.SYSTEM, 0, false);
    }

    /// The paths in a folder, in the order of their syncs.
    private static List<String> synced(Recording syncs, Path dir) throws IOException {
        Path events = dir.resolve("syncs.jfr");
        syncs.dump(events);
        return RecordingFile.readAllEvents(events).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> String.valueOf(event.getString("path")))
                .filter(path -> path.startsWith(dir.toString()))
                .toList();
    }
}
