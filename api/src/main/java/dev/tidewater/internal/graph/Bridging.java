package dev.tidewater.internal.graph;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.ForeignCopies;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What a job has declared about one of its bridges.
///
/// @param table null unless it reads a keyed table
/// @param start null to begin with the oldest record
public record Bridging(
        @Nullable BridgeTime declaredTime,
        @Nullable ForeignCopies foreignCopies,
        @Nullable Table table,
        @Nullable Start start) {
    /// What a keyed table adds. See [dev.tidewater.api.TableTime].
    public record Table(long delayMs, boolean loadsFirst) {}

    public static final Bridging UNDECLARED = new Bridging(null);

    /// Where a bridge begins when the job first gets its topic.
    public sealed interface Start {
        record AtTime(Instant time) implements Start {}

        record AtEnd() implements Start {}

        record AtGroup(String group) implements Start {}
    }

    /// For a topic that brokers stamp, and for a job from before bridges had to declare it.
    private static final BridgeTime PROMPT =
            BridgeTime.ownTimestamps(Duration.ofMillis(250), BridgeTime.Late.COUNT_ON_ARRIVAL);

    public Bridging(@Nullable BridgeTime declaredTime) {
        this(declaredTime, null);
    }

    public Bridging(@Nullable BridgeTime declaredTime, @Nullable ForeignCopies foreignCopies) {
        this(declaredTime, foreignCopies, null, null);
    }

    public Bridging with(ForeignCopies copies) {
        return new Bridging(declaredTime, copies, table, start);
    }

    public Bridging from(Start other) {
        return new Bridging(declaredTime, foreignCopies, table, other);
    }

    public boolean isTable() {
        return table != null;
    }

    /// How long after its timestamp a record counts.
    public long delayMs() {
        return table == null ? 0 : table.delayMs;
    }

    /// Whether the records from before the job's creation count before all other input.
    public boolean loadsFirst() {
        return table != null && table.loadsFirst;
    }

    /// That of a topic which the graph bridges.
    public static Bridging of(Graph graph, String topic) {
        return sourceOf(graph.nodes(), topic).bridging();
    }

    /// The node that bridges a topic.
    public static Node.Source sourceOf(List<Node> nodes, String topic) {
        for (Node node : nodes) {
            if (node instanceof Node.Source source && topic.equals(source.bridgedTopic())) {
                return source;
            }
        }
        throw new IllegalArgumentException("the topic '" + topic + "' is not bridged: call flow.bridge for it first");
    }

    public BridgeTime time() {
        return requireNonNullElse(declaredTime, PROMPT);
    }
}
