package dev.tidewater.core.coordinator.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.DamagedFile;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.core.state.StoreNotice;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreHealthTest {
    private static final StoreFindings WHOLE = new StoreFindings(List.of(), 0, 0, null, null);

    private long elapsedMs;

    private final Clock clock = new Clock() {
        @Override
        public long nowNs() {
            return elapsedMs * 1_000_000;
        }

        @Override
        public long wallMs() {
            return elapsedMs;
        }
    };

    @Test
    void aNoticeIsAsOldAsTheEarliestStartOfItsOldestSweep() {
        StoreHealth health = new StoreHealth(2, clock);
        for (int turn = 0; turn < 4; turn++) {
            elapsedMs += 10_000;
            health.onSwept(new LaneId(0, turn % 2), WHOLE);
        }
        elapsedMs = 100_000;

        assertThat(health.notice()).isEqualTo(new StoreNotice(true, 90_000, List.of()));
    }

    @Test
    void aNoticeExceptsADamagedLaneOnlyOnceAllHaveBeenChecked() {
        StoreHealth health = new StoreHealth(3, clock);
        LaneId damaged = new LaneId(0, 0);
        List<DamagedFile> files = List.of(new DamagedFile(damaged, "lost", List.of()));
        health.onSwept(damaged, new StoreFindings(files, 1, 0, null, null));
        health.onSwept(new LaneId(0, 1), WHOLE);
        assertThat(health.notice()).isEqualTo(new StoreNotice(false, 0, files));

        health.onSwept(new LaneId(0, 2), WHOLE);
        assertThat(Json.read(Json.write(health.notice()), StoreNotice.class))
                .isEqualTo(new StoreNotice(false, 0, files, List.of(damaged)));
    }
}
