package dev.tidewater.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.coordinator.retention.StoreHealth;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A worker's client of the store and the leader's view of it, with this test in place of the heartbeats.
class FullStoreTest extends OnFakeTime {
    private static final LaneId LANE = new LaneId(0, 0);

    private final StoreClient client = new StoreClient(store, time);
    private final StoreHealth leader = new StoreHealth(1, time);

    @Test
    void aStoreThatIsAwayCostsNoRestorePoint() {
        store.away = true;
        assertThat(wantsRoomAfterAWrite()).isFalse();
        assertThat(leader.problems()).isEmpty();
    }

    @Test
    void aFullOneCostsTheNextOnlyAfterTheLastHasBeenSwept() throws IOException {
        Driver idle = boot(disk, 8 << 20);
        idle.pass(1_000);
        store.full = true;
        assertThat(wantsRoomAfterAWrite()).isTrue();
        leader.room().onGiven();
        for (int sweep = 0; sweep < 2; sweep++) {
            idle.pass(6_000);
            assertThat(wantsRoomAfterAWrite()).isFalse();
            leader.onSwept(LANE, new StoreFindings(List.of(), 0, 0, null, null));
        }
        idle.pass(6_000);
        assertThat(wantsRoomAfterAWrite()).isTrue();
        assertThat(leader.problems()).hasSize(2).anyMatch(each -> each.contains("have given way"));
    }

    private boolean wantsRoomAfterAWrite() {
        assertThatThrownBy(() -> client.put(LANE, "file", out -> out.write(1))).isInstanceOf(IOException.class);
        leader.suspect(client.suspects());
        return leader.room().isWanted();
    }
}
