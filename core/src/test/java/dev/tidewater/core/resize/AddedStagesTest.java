package dev.tidewater.core.resize;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphChange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// An upgrade gives a job its second stage, before or after a resize.
class AddedStagesTest {
    private static final LaneId ADDED = new LaneId(1, 1);
    private static final long DIVIDED_CHECKPOINT = 77;

    private record Sources(String name, List<String> topics) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            topics.forEach(topic -> flow.source(topic, text, text).sink(topic + "-out", text));
        }
    }

    @Test
    void oneFromBeforeTheResizeStartsFromTheDividedState() {
        LaneLedger ledger = new LaneLedger(resizedWith(2), ADDED);

        assertThat(ledger.origin().id().sequence()).isEqualTo(DIVIDED_CHECKPOINT);
        assertThat(ledger.splice().isSilentAt(1_999)).isTrue();
    }

    @Test
    void oneFromAfterItHasNothingToTakeOver() {
        LaneLedger ledger = new LaneLedger(resizedWith(1), ADDED);

        assertThat(ledger.origin().id().sequence()).isNotEqualTo(DIVIDED_CHECKPOINT);
        assertThat(ledger.awaitsTakeover()).isFalse();
        assertThat(ledger.splice().isSilentAt(0)).isFalse();
    }

    private static Layout resizedWith(int stages) {
        Graph upgraded = new GraphChange(graphOf("first"), graphOf("first", "second"), Set.of()).next();
        Takeover takeover = new Takeover(each(stages, 2_000L), each(stages, List.of(9L)), Map.of(), Map.of());
        LanePlace place = new LanePlace(5, 5, JobVersion.newestOf(List.of()));
        Resizing resizing = new Resizing(1, 1, List.of(), each(stages, List.of(place)), takeover, 0);
        Restoration start = new Restoration(
                "url",
                "id",
                1_000,
                new Restoration.FirstState(DIVIDED_CHECKPOINT, Map.of()),
                2,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Restoration.Inheritance.NONE.with(new Sizes(1, 1, 1, 1), resizing));
        return new Layout(upgraded, new JobSpec(2, 2, 1, 1, "secret", Map.of()).restoredBy(start));
    }

    private static Graph graphOf(String... topics) {
        return Flow.graphOf(new Sources("job", List.of(topics)), Map.of());
    }

    private static <T> Map<Integer, T> each(int stages, T value) {
        return IntStream.range(0, stages).boxed().collect(Collectors.toMap(stage -> stage, _ -> value));
    }
}
