package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.holding.Ownership;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongTurnsTest {
    private record Echo(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.bytes(), Codecs.bytes()).sink("out", Codecs.bytes());
        }
    }

    @ParameterizedTest
    @CsvSource({"10, false", "4000, false", "60000, true"})
    void aLaneThatHasCaughtUpBearsThemOnlyIfItsLastEventIsOld(long ageMs, boolean bears) {
        LaneRig rig = new LaneRig(new Echo("echo"), 1);
        Cursors cursors = new Cursors(rig.context, rig.outlet, rig.newInput());
        cursors.add(rig.cursor);
        rig.hold(0, () -> false, _ -> {}).start(new Ownership(1, new Cut(0, List.of(0L, 0L, 0L), List.of(0, 0, 0))));
        rig.append(1, new byte[1]);
        rig.nowMs = 1 + ageMs;

        rig.cursor.advance(Long.MAX_VALUE, 512);

        assertThat(cursors.isAnyBehind()).isFalse();
        assertThat(cursors.bearsLongTurns()).isEqualTo(bears);
    }
}
