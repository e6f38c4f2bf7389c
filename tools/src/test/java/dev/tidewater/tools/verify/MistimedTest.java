package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// One misplaced record of the time 1,000, whose copy arrives at 9,000, after a tick at 5,000.
class MistimedTest {
    private static final class Silent implements Job {
        @Override
        public String name() {
            return "silent";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .filter(_ -> false)
                    .sink("out", Codecs.strings());
        }
    }

    @TempDir
    Path scratch;

    private List<String> findings(int format, int trialEvents, long datedMs) throws InterruptedException {
        Layout layout = new Layout(
                Flow.graphOf(new Silent(), Map.of()),
                new JobSpec(2, 2, 1, 1, "secret", Map.of(), format).withTrial(trialEvents));
        Signer signer = new Signer(layout.spec());
        MemoryLogs logs = new MemoryLogs();
        Slice key = Slice.of("k".getBytes(UTF_8));
        LaneId home = new LaneId(0, Homes.lane(key.toArray(), 2));
        LaneId other = new LaneId(0, 1 - home.index());
        var partition = layout.stage(0).partition(home.index());
        ByteWriter origin = new ByteWriter();
        new Origin(other, 0, datedMs).write(origin, signer, home, key, key);

        logs.appender(layout.stage(0).partition(other.index()), 1_000).append(key, key);
        new Control.Tick().appendTo(logs.appender(partition, 5_000), signer, home);
        logs.appender(partition, 9_000).append(key, key, new Header(Origin.HEADER, new Slice().set(origin)));
        new Control.Frontier(9_000).appendTo(logs.appender(partition, 9_001), signer, home);
        try (Spool spool = new FileSpool(scratch)) {
            return new Verifier(layout, logs, spool, Shard.ALL, Duration.ofMillis(500))
                    .check().findings().stream()
                            .map(finding -> finding.kind() + finding.detail().replaceAll(".* has the time", ""))
                            .toList();
        }
    }

    @Test
    void aLaneThatHasWaitedPasses() throws InterruptedException {
        assertThat(findings(Formats.FOURTH, 10, 1_000)).isEmpty();
    }

    @Test
    void anUndatedCopyOfAnEarlierReleaseFails() throws InterruptedException {
        assertThat(findings(Formats.THIRD, 0, 0)).containsExactly("MISTIMED 1000, but has counted at 9000");
    }

    @Test
    void aCopyWithAnotherTimeFails() throws InterruptedException {
        assertThat(findings(Formats.FOURTH, 10, 1_001)).containsExactly("MISTIMED 1000, but has counted at 1001");
    }

    @Test
    void aLaneThatHadPassedTheTimeFails() throws InterruptedException {
        assertThat(findings(Formats.FOURTH, 0, 1_000)).containsExactly("MISTIMED 1000, but has counted at 5000");
    }
}
