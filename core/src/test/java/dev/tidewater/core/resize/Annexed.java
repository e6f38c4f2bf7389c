package dev.tidewater.core.resize;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Restoration;
import java.util.List;
import java.util.Map;

/// A job that was restored with a lane for each partition of its source, `in`, and then resized.
public final class Annexed implements Job {
    @Override
    public String name() {
        return "echo";
    }

    @Override
    public void define(Flow flow, Params params) {
        flow.source("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
    }

    public static Layout layout(int partitions, int lanes, Restoration.Former... formers) {
        Layout plain =
                new Layout(Flow.graphOf(new Annexed(), Map.of()), new JobSpec(lanes, lanes, 1, 1, "secret", Map.of()));
        Restoration start = new Restoration(
                "url",
                "id",
                0,
                Restoration.FirstState.NONE,
                2,
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                new Restoration.Inheritance(
                        Map.of(),
                        List.of(formers),
                        List.of(),
                        plain.annexesFor(2, lanes, _ -> partitions),
                        null,
                        new Resizing(2, partitions, List.of(), Map.of(0, List.of()), null, 0)));
        return new Layout(plain.graph(), plain.spec().restoredBy(start));
    }
}
