package dev.tidewater.internal.graph;

import java.util.List;

/// The stage and the topics that one [call][dev.tidewater.api.KeyedStream#call] adds to a job.
public record CallNames(String job, String name) {
    private static final String STAGE_PREFIX = "call.";

    /// All that any version of a job has had.
    public static List<CallNames> in(Graph graph) {
        List<Wiring.Stage> stages = graph.wiring().stages();
        return stages.stream()
                .filter(stage ->
                        stage.kind() == Wiring.Kind.EXCHANGE && stage.name().startsWith(STAGE_PREFIX))
                .map(stage -> new CallNames(graph.name(), stage.name().substring(STAGE_PREFIX.length())))
                .filter(names -> stages.stream().anyMatch(stage -> stage.writes(names.requests())))
                .filter(names -> stages.stream().anyMatch(stage -> stage.name().equals(names.answers())))
                .toList();
    }

    /// It keeps the open calls.
    public String stage() {
        return STAGE_PREFIX + name;
    }

    /// An ordinary sink of that stage.
    public String requests() {
        return job + ".calls." + name;
    }

    /// An ordinary source, which feeds that stage.
    public String answers() {
        return job + ".answers." + name;
    }

    /// Says how far callers have got with the requests.
    public String progress() {
        return job + ".called." + name;
    }
}
