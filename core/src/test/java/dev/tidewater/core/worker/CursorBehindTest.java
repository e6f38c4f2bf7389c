package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import org.junit.jupiter.api.Test;

class CursorBehindTest {
    private record Copying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.bytes(), Codecs.bytes()).sink("out", Codecs.bytes());
        }
    }

    @Test
    void aCursorIsBehindOnlyWhileOldInputIsLeft() {
        LaneRig rig = new LaneRig(new Copying("job"), 1);
        rig.hold(0, () -> false, _ -> {});
        for (int i = 0; i < 3; i++) {
            rig.append(5_000, new byte[] {1});
        }
        rig.cursor.advance(Long.MAX_VALUE, 1);
        rig.nowMs = 5_500;
        assertThat(rig.cursor.isBehind()).isFalse();
        rig.nowMs = 60_000;
        assertThat(rig.cursor.isBehind()).isTrue();
        rig.cursor.advance(Long.MAX_VALUE, 100);
        assertThat(rig.cursor.isBehind()).isFalse();
    }
}
