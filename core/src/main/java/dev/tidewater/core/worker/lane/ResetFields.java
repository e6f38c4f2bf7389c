package dev.tidewater.core.worker.lane;

import dev.tidewater.api.graph.CodecFlaws;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.JobEnvironment;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.worker.context.WriterContext;
import java.util.List;

/// Names the fields that a job of the first format does not keep in its state. Only its author knows whether one is a
/// cache or a counter. Describing a job's classes is slow, so it remembers the last version's answer.
final class ResetFields {
    private final WriterContext context;
    private int described = JobVersion.FIRST - 1;
    private List<String> texts = List.of();

    ResetFields(WriterContext context) {
        this.context = context;
    }

    /// While a version's code is being fetched, the answer is that for the version before.
    List<String> in(JobVersion version) {
        if (context.layout().spec().format() == Formats.FIRST && version.number() != described) {
            Graph graph = version.number() == JobVersion.FIRST
                    ? context.layout().graph()
                    : context.versions().find(version);
            if (graph != null) {
                texts = JobEnvironment.callWith(graph.loader(), () -> CodecFlaws.resetFieldsIn(graph));
                described = version.number();
            }
        }
        return texts;
    }
}
