package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RacingCreationsTest {
    /// The other job claims the store after this one has found it free.
    @Test
    void theNodesOfAJobThatLostTheRaceForItsStoreCannotUseIt(@TempDir Path dir) throws Exception {
        try (var brokers = LocalBrokers.start(dir.resolve("brokers"), 1)) {
            String store = dir.resolve("store").toString();
            Config config = Config.empty()
                    .with(Map.of("job", "fleet", "kafka", brokers.bootstrap(), "store", store, "lanes", "1"));
            assertThatThrownBy(() -> JobCreation.ensure(config, step -> {
                        if (step.startsWith("Creating the topics")) {
                            StoreClaim.claim(store, "winner");
                        }
                    }))
                    .hasMessageContaining("belongs to another job");

            try (CheckpointStore losers = new Cluster(config).openStore()) {
                assertThatThrownBy(() -> losers.put("logbook", "cluster.1", _ -> {}))
                        .hasMessageContaining("belongs to another job");
                assertThatThrownBy(() -> losers.list("logbook")).hasMessageContaining("belongs to another job");
            }
            assertThat(dir.resolve("store/logbook")).doesNotExist();
        }
    }

    /// The rival's whole claim falls between two requests of the other's.
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void oneOfTwoClaimsWins(int requestsBefore, @TempDir Path dir) throws IOException {
        String url = dir.toString();
        List<String> winners = new ArrayList<>();
        AtomicInteger requests = new AtomicInteger();
        try (CheckpointStore store = CheckpointStore.open(url)) {
            InvocationHandler interrupted = (_, method, args) -> {
                if (requests.getAndIncrement() == requestsBefore
                        && catchThrowable(() -> StoreClaim.claim(url, "rival")) == null) {
                    winners.add("rival");
                }
                return method.invoke(store, args);
            };
            CheckpointStore slow = (CheckpointStore) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {CheckpointStore.class}, interrupted);
            if (catchThrowable(() -> StoreClaim.claim(slow, url, "first")) == null) {
                winners.add("first");
            }
            assertThat(store.list("job")).hasSize(1).isEqualTo(winners);
        }
    }
}
