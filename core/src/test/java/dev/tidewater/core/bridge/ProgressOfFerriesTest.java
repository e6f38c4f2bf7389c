package dev.tidewater.core.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgressOfFerriesTest {
    @Test
    @SuppressWarnings("unchecked")
    void aSavepointCoversOnlyWhatEveryFerryHasPassed() {
        Codec<Object> text = (Codec<Object>) (Codec<?>) Codecs.strings();
        Graph graph = new Graph("job", List.of(new Node.Source(0, "job.bridge.feed", "feed", text, text)));
        Layout layout = new Layout(graph, new JobSpec(16, 16, 1, 1, "secret", Map.of("feed", List.of(5L, 5L, 5L))));
        List<Progress> ferries = List.of(
                new Progress(Map.of(0, 90L, 1, 10L, 2, 7L, 3, 4L), 0, 0), new Progress(Map.of(0, 20L, 1, 80L), 0, 0));

        assertThat(Ferries.passedByAll(layout, layout.stage(1), Reuse.NONE, lane -> ferries.get(lane.index())))
                .isEqualTo(Map.of(0, 20L, 1, 10L, 2, 5L, 3, 0L));
    }
}
