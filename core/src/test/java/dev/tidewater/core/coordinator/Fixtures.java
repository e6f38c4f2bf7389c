package dev.tidewater.core.coordinator;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/// What the control plane's tests share.
public final class Fixtures {
    private static final Codec<Object> TEXT = Codecs.mapped(Codecs.strings(), text -> text, Object::toString);

    private Fixtures() {}

    /// A source, and a chain of exchanges with 2 lanes and 8 bins each. Every stage has only the rejects as a sink.
    public static Layout layout(int lanes, int bins, int exchanges) {
        List<Node> nodes = new ArrayList<>(List.of(new Node.Source(0, "in", null, TEXT, TEXT)));
        for (int id = 1; id <= exchanges; id++) {
            nodes.add(new Node.Exchange(id, List.of(new Node.Feed(id - 1, value -> value)), "x" + id, TEXT, TEXT));
        }
        return new Layout(new Graph("job", nodes), new JobSpec(lanes, bins, 2, 8, "secret", Map.of()));
    }

    /// A source of one lane and 8 bins, which bridges a topic.
    public static Layout bridged() {
        return new Layout(
                new Graph("job", List.of(new Node.Source(0, "job.in", "in", TEXT, TEXT))),
                new JobSpec(1, 8, 1, 1, "secret", Map.of("in", List.of(0L))));
    }

    /// A clock that moves only when told to.
    public static final class HandClock implements Clock {
        public long elapsedMs;
        public long aheadMs;

        @Override
        public long nowNs() {
            return elapsedMs * 1_000_000;
        }

        @Override
        public long wallMs() {
            return 1_800_000_000_000L + elapsedMs + aheadMs;
        }
    }
}
