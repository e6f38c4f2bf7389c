package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.testing.KnownBug;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RacingCreationsTest {
    /// The other job claims the store after this one has found it free.
    @Test
    @KnownBug(id = "operator-10", failsWith = "the refusal of the loser's node")
    void theNodesOfAJobThatLostTheRaceForItsStoreCannotOpenIt(@TempDir Path dir) throws Exception {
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

            assertThat(catchThrowable(() -> new Cluster(config).openStore().close()))
                    .as("the refusal of the loser's node")
                    .isNotNull();
        }
    }
}
