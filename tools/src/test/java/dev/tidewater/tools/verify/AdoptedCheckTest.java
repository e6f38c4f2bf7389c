package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.adoption.CopyHeader;
import dev.tidewater.core.adoption.CopyPosition;
import dev.tidewater.core.adoption.CopyState;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.tools.verify.MemoryLogs.Entry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AdoptedCheckTest {
    private static final AdoptedSink SINK = new AdoptedSink("out", "job.staged.out", "job.copied.out", 1);

    private final MemoryLogs logs = new MemoryLogs();
    private final List<Entry> first = logs.entries(new Partition("out", 0));

    @BeforeEach
    void copyFaultlessly() {
        CRC32C topicId = new CRC32C();
        topicId.update(SINK.staged().getBytes(UTF_8));
        first.add(new Entry(0, new byte[1], new byte[1], Map.of()));
        for (int offset = 0; offset < 30; offset++) {
            byte[] key = ("k" + offset % 10).getBytes(UTF_8);
            byte[] value = {(byte) offset};
            ByteWriter position = new ByteWriter();
            OutputPosition.write(position, 0, 0, 1, offset, 0, 0);
            logs.entries(SINK.staged(0)).add(new Entry(0, key, value, Map.of("tw", position.toArray())));
            byte[] header = ByteBuffer.allocate(16)
                    .putInt((int) topicId.getValue())
                    .putInt(0)
                    .putLong(offset)
                    .array();
            logs.entries(new Partition("out", Utils.toPositive(Utils.murmur2(key)) % 2))
                    .add(new Entry(0, key, value, Map.of(CopyHeader.NAME, header)));
        }
        CopyPosition start = new CopyPosition(0, null, List.of(0L, 0L), Map.of());
        byte[] state = Json.write(new CopyState(0, 7L, List.of(), start, null, CopyState.Consent.UNASKED));
        logs.entries(SINK.copyLog(0)).add(new Entry(0, new byte[0], state, Map.of()));
    }

    private Verdict check() {
        Verdict.Builder verdict = new Verdict.Builder();
        new AdoptedCheck(logs, SINK, Duration.ZERO, verdict).run();
        return verdict.build();
    }

    private List<Finding.Kind> findings() {
        return check().findings().stream().map(Finding::kind).toList();
    }

    @Test
    void faultlessCopiesPassAmongAnotherWritersRecords() {
        assertThat(findings()).isEmpty();
        assertThat(check().outputs()).isEqualTo(Map.of("out", 30L));
    }

    @Test
    void aMissingCopyIsLostUnlessRetentionMayHaveTakenIt() {
        first.remove(1);
        assertThat(findings()).containsExactly(Finding.Kind.LOST);

        logs.starts.put(new Partition("out", 0), 1L);
        assertThat(findings()).isEmpty();
        assertThat(check().unjudged()).hasSize(1);
    }

    @Test
    void aSecondCopyIsFound() {
        first.add(first.getLast());
        assertThat(findings()).containsExactly(Finding.Kind.DOUBLED);
    }

    @Test
    void swappedCopiesAreFound() {
        Collections.swap(first, 1, 2);
        assertThat(findings()).containsExactly(Finding.Kind.REORDERED);
    }

    @Test
    void anotherValueIsFound() {
        Entry copy = first.get(1);
        first.set(1, new Entry(0, copy.key(), new byte[2], copy.headers()));
        assertThat(findings()).containsExactly(Finding.Kind.ALTERED);
    }

    @Test
    void aCopyInAnotherPartitionIsFound() {
        logs.entries(new Partition("out", 1)).addFirst(first.remove(1));
        assertThat(findings()).contains(Finding.Kind.ALTERED);
    }
}
