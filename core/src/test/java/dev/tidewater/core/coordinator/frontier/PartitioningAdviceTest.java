package dev.tidewater.core.coordinator.frontier;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Arrivals;
import dev.tidewater.core.resize.Annexed;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PartitioningAdviceTest {
    private static final long HOUR_MS = 3_600_000;

    @Test
    void noDeclarationIsSuggestedWhereItWouldHaveNoEffect() {
        assertThat(afterAnHourOfPlacedRecords(4, 4)).get().asString().contains("Partitioning.JAVA");
        assertThat(afterAnHourOfPlacedRecords(2, 4)).isEmpty();
    }

    private static Optional<String> afterAnHourOfPlacedRecords(int partitions, int lanes) {
        PartitioningAdvice advice = new PartitioningAdvice(Annexed.layout(partitions, lanes), 0);
        advice.onReport(new Arrivals(0, 1, 0, 0));
        advice.onReport(new Arrivals(0, HOUR_MS, 0, 0));
        return advice.suggestion(HOUR_MS);
    }
}
