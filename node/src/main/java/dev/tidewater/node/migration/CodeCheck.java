package dev.tidewater.node.migration;

import dev.tidewater.api.Form;
import dev.tidewater.internal.graph.CodecFlaws;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.GraphShape;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.OldJob;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Refuses to migrate code that today's codecs cannot run, or whose answers they may change unasked.
final class CodeCheck {
    /// What `--convert` calls the jar's own copies of the engine's libraries.
    private static final String LIBRARIES = "libraries";

    private final Set<String> obstacles = new LinkedHashSet<>();
    private final Map<String, Set<String>> doubts = new TreeMap<>();

    CodeCheck(OldJob.Contents code, List<String> obstaclesToMended) {
        obstacles.addAll(obstaclesToMended);
        // A class's review has the remedy that keeps the bytes of such a key.
        CodecFlaws.inOwnBytes(code.graph()).stream()
                .map(Form.Flaw::text)
                .filter(flaw -> !flaw.contains(CodecFlaws.SPLITS_KEYS))
                .forEach(obstacles::add);
        code.json().byClass().forEach((type, usage) -> {
            ClassReview review = new ClassReview(type, usage);
            obstacles.addAll(review.obstacles);
            doubts.put(nameOf(type.getTypeName()), review.doubts);
        });
        for (Node node : code.graph().nodes()) {
            if (node instanceof Node.Source source
                    && source.bridgedTopic() != null
                    && source.bridging().declaredTime() == null) {
                doubts.put(
                        "bridge:" + source.bridgedTopic(),
                        Set.of(
                                "its records will count at their own timestamps and in that order, or on arrival if they are over 250 ms late."
                                        + " To keep the time of their copies, declare BridgeTime.arrival()"));
            }
        }
        code.openCallers()
                .forEach(caller -> doubts.put(
                        "codecs:" + nameOf(caller),
                        Set.of(
                                "it passes a variable to Codecs.json, so only the classes that it passes while the job is defined have been checked."
                                        + " Name any other in a call of its own, such as Codecs.json(Basket.class)")));
        code.shadowing()
                .ifPresent(file -> doubts.put(
                        LIBRARIES,
                        Set.of("the jar's classes, such as %s, now come before Tidewater's".formatted(file))));
    }

    /// Refuses versions that are still to run, if one stores fields that the next cannot read. Their upgrades were
    /// judged by their JSON.
    static void demandSuccession(List<Graph> versions) {
        for (int next = 1; next < versions.size(); next++) {
            List<String> obstacles =
                    GraphShape.of(versions.get(next - 1)).obstaclesTo(GraphShape.of(versions.get(next)));
            if (!obstacles.isEmpty()) {
                throw new UserError(
                        "An upgrade that the checkpoints have not passed does not suit today's codecs, so nothing has changed:\n- "
                                + String.join("\n- ", obstacles)
                                + "\nRun the earlier release until it has taken its checkpoints after that upgrade.");
            }
        }
    }

    /// With nothing in it that a shell would expand.
    private static String nameOf(String type) {
        return type.replace('$', '.').replace("[]", "-array");
    }

    /// @throws UserError unless there is no obstacle, and these names settle every doubt
    void demand(Set<String> converted) {
        if (!obstacles.isEmpty()) {
            throw new UserError("The job's code cannot be converted as it is, so nothing has changed:\n- "
                    + String.join("\n- ", obstacles) + "\nMend it, and give the new jar with --job.");
        }
        Map<String, Set<String>> open = new TreeMap<>(doubts);
        open.values().removeIf(Set::isEmpty);
        converted.forEach(name -> open.remove(nameOf(name)));
        if (!open.isEmpty()) {
            StringBuilder text =
                    new StringBuilder("The job's answers may rest on what release 0.1.0 did, so nothing has changed.");
            open.forEach((name, reasons) ->
                    text.append("\n").append(name).append(":\n- ").append(String.join("\n- ", reasons)));
            throw new UserError(
                    "%s\nIf they do, mend the code and give the new jar with --job. Then, or otherwise, add --convert %s"
                            .formatted(text, String.join(",", open.keySet())));
        }
    }
}
