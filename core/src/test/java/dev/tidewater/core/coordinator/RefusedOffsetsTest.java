package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.frontier.ExchangeBoard;
import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.MemoryLog;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RefusedOffsetsTest {
    private boolean refuses = true;

    @Test
    void aCoordinatorThatStartsWhileItsRightsAreWithdrawnLeadsOnceTheyAreBack() {
        Rig rig = new Rig(Fixtures.layout(1, 8, 0), CoordinatorSettings.DEFAULT);
        MemoryLog log = new MemoryLog(rig.topics, 1, rig.clock);
        Log refusing = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (_, method, arguments) -> refuses && method.getName().equals("endOffset")
                        ? CompletableFuture.failedFuture(new IllegalStateException("not authorized"))
                        : method.invoke(log, arguments));
        Coordinator coordinator = new Coordinator(
                "c0",
                rig.layout,
                CoordinatorSettings.DEFAULT,
                refusing,
                (_, _) -> {},
                new ExchangeBoard(),
                rig.logbook,
                rig.clock,
                Runnable::run);
        rig.coordinators.put(coordinator, log);
        rig.run(8_000);
        assertThat(coordinator.isLeader()).isFalse();

        refuses = false;
        rig.run(1_000);
        assertThat(coordinator.isLeader()).isTrue();
    }
}
