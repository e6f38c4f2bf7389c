package dev.tidewater.sim.invariant;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.graph.Node;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Stored.Payload;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/// Each record in a wrong lane or a bridged topic is copied to its home unchanged, and first copies keep their order.
public final class ForwardsHaveNoGap implements Invariant {
    private record Route(LaneId from, LaneId home) {}

    private final Layout layout;
    private final Signer signer;
    private final Map<Route, Queue<Stored>> waiting = new HashMap<>();
    private final Map<Route, Long> copiedOffsets = new HashMap<>();

    public ForwardsHaveNoGap(Layout layout, Brokers brokers) {
        this.layout = layout;
        this.signer = new Signer(layout.spec());
        for (LaneId lane : layout.lanes()) {
            Stage stage = layout.stage(lane.stage());
            if (stage.kind() != Stage.Kind.EXCHANGE) {
                brokers.partition(stage.partition(lane.index())).observe(stored -> onRecord(lane, stored));
            }
        }
    }

    private void onRecord(LaneId lane, Stored stored) {
        byte[] key = stored.payload().key();
        if (key == null || key.length == 0) {
            return;
        }
        Stage source = layout.stage(layout.stageOf(layout.stage(lane.stage()).root()));
        LaneId home = new LaneId(source.index(), source.laneOf(KeyHash.of(key, 0, key.length)));
        if (stored.producer() != Stored.OUTSIDER) {
            onCopy(lane, stored);
        } else if (lane.stage() != home.stage() || (!home.equals(lane) && isReadable(source, key))) {
            waiting(new Route(lane, home)).add(stored);
        }
    }

    /// A source rejects a key that it cannot decode wherever it finds it.
    private boolean isReadable(Stage source, byte[] key) {
        try {
            var _ = Codecs.decode(((Node.Source) layout.graph().nodes().get(source.root())).keyCodec(), key);
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }

    private void onCopy(LaneId home, Stored copy) {
        Payload payload = copy.payload();
        Slice header = Slice.of(payload.headers().get(Origin.HEADER));
        Origin origin = Origin.read(header, signer, home, Slice.of(payload.key()), Slice.of(payload.value()));
        if (origin == null) {
            throw broken("the copy at offset " + copy.offset() + " of lane " + home + " has no valid origin");
        }
        Route route = new Route(origin.lane(), home);
        if (origin.offset() > copiedOffsets.getOrDefault(route, -1L)) {
            copiedOffsets.put(route, origin.offset());
            Stored next = waiting(route).poll();
            if (next == null
                    || next.offset() != origin.offset()
                    || !Arrays.equals(next.payload().key(), payload.key())
                    || !Arrays.equals(next.payload().value(), payload.value())) {
                throw broken("lane " + home + " got a copy of " + origin + ", but was owed " + next);
            }
        }
    }

    /// How many records have yet to be copied.
    public int outstanding() {
        return waiting.values().stream().mapToInt(Queue::size).sum();
    }

    private Queue<Stored> waiting(Route route) {
        return waiting.computeIfAbsent(route, _ -> new ArrayDeque<>());
    }
}
