package dev.tidewater.sim.invariant;

import dev.tidewater.api.Codecs;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.BridgeShare;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.ChangePlace;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Stored.Payload;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;

/// Each record in a wrong lane or a bridged topic is copied to its home unchanged, and first copies keep their order.
/// Only a record that its topic no longer holds may be left out, and a foreign copy or the misplaced record of a
/// declared source, whose rejects are checked with the output.
public final class ForwardsHaveNoGap implements Invariant {
    private record Route(LaneId from, LaneId home) {}

    private final Layout layout;
    private final Brokers brokers;
    private final OutputEqualsReference outputs;
    private final Signer signer;
    private final Set<Partition> watched = new HashSet<>();
    private final Map<Route, Queue<Stored>> waiting = new HashMap<>();
    private final Map<Route, Long> copiedOffsets = new HashMap<>();

    public ForwardsHaveNoGap(Layout layout, Brokers brokers, OutputEqualsReference outputs) {
        this.outputs = outputs;
        this.layout = layout;
        this.brokers = brokers;
        this.signer = new Signer(layout.spec());
        outputs.observeInput(this::onRecord);
        layout.spec()
                .startOffsets()
                .forEach((topic, starts) -> IntStream.range(0, starts.size())
                        .forEach(index -> brokers.partition(new Partition(topic, index))));
        watchBridged();
    }

    /// Takes in the bridged partitions that it has not seen yet.
    private void watchBridged() {
        for (Stage stage : layout.stages()) {
            if (stage.kind() != Stage.Kind.BRIDGE) {
                continue;
            }
            for (SimPartition partition : brokers.partitions(stage.topic())) {
                if (watched.add(partition.name())) {
                    int index = partition.name().index();
                    BridgeShare share = BridgeShare.of(layout, new LaneId(stage.index(), index % stage.lanes()));
                    partition.records().forEach(stored -> onBridged(share, index, stored));
                    partition.observe(stored -> onBridged(share, index, stored));
                }
            }
        }
    }

    /// What has no key goes to the first lane to be rejected.
    private void onBridged(BridgeShare share, int partition, Stored original) {
        Stored stored = original.keyedFor(layout.graph(), share.stage().partition(partition));
        byte[] key = stored.payload().key();
        boolean isControl =
                original.payload().key() == null && stored.payload().headers().containsKey(Control.HEADER);
        boolean isKeyed = key != null && key.length > 0;
        if (!isControl) {
            int home = key != null && isKeyed ? share.home().laneOf(KeyHash.of(key, 0, key.length)) : 0;
            waiting(new Route(
                            new LaneId(share.stage().index(), partition),
                            new LaneId(share.home().index(), home)))
                    .add(stored);
        }
    }

    private void onRecord(LaneId lane, Stored stored) {
        byte[] key = stored.payload().key();
        Stage source = layout.stage(lane.stage());
        if (stored.producer() != Stored.OUTSIDER) {
            if (stored.payload().control(signer, lane) == null) {
                onCopy(lane, stored);
            }
        } else if (key != null && key.length > 0) {
            LaneId home = new LaneId(source.index(), source.laneOf(KeyHash.of(key, 0, key.length)));
            if (!home.equals(lane)
                    && (!outputs.source(lane).checksStrayKey() || isReadable(lane, key))
                    && !outputs.source(lane).rejectsStrays()) {
                waiting(new Route(lane, home)).add(stored);
            }
        }
    }

    private boolean isReadable(LaneId lane, byte[] key) {
        try {
            var _ = Codecs.decode(outputs.source(lane).keyCodec(), key);
            return true;
        } catch (RuntimeException _) {
            return false;
        }
    }

    private void onCopy(LaneId home, Stored copy) {
        Payload payload = copy.payload();
        Origin origin = payload.origin(signer, home);
        if (origin == null) {
            throw broken("the copy at offset " + copy.offset() + " of lane " + home + " has no valid origin");
        }
        Route route = new Route(origin.lane(), home);
        if (origin.offset() > copiedOffsets.getOrDefault(route, -1L)) {
            copiedOffsets.put(route, origin.offset());
            watchBridged();
            Stored next = waiting(route).poll();
            while (next != null && next.offset() < origin.offset() && isRemoved(route, next)) {
                next = waiting(route).poll();
            }
            if (next == null
                    || next.offset() != origin.offset()
                    || !isTrueEnvelope(copy.envelope(true), origin)
                    || !Arrays.equals(next.payload().key(), payload.key())
                    || !Arrays.equals(next.payload().value(), payload.value())) {
                throw broken("lane " + home + " got a copy of " + origin + ", but was owed " + next);
            }
        }
    }

    /// A keyed table's change has its place instead of its headers.
    private boolean isTrueEnvelope(Envelope copied, Origin origin) {
        Envelope original = originalOf(origin).envelope(false);
        boolean isTable = layout.graph().rootOfStage(origin.lane().stage()) instanceof Node.Source source
                && source.bridging().isTable();
        ChangePlace place = isTable ? ChangePlace.in(copied) : null;
        return place == null
                ? copied.equals(Envelope.NONE) || copied.equals(original)
                : place.partition() == origin.lane().index()
                        && place.offset() == origin.offset()
                        && copied.timestampMs() == original.timestampMs();
    }

    private Stored originalOf(Origin origin) {
        return brokers.partition(layout.stage(origin.lane().stage())
                        .partition(origin.lane().index()))
                .at(origin.offset());
    }

    /// How many records have yet to be copied.
    public int outstanding() {
        watchBridged();
        return (int) waiting.entrySet().stream()
                .flatMap(route -> route.getValue().stream().filter(stored -> !isRemoved(route.getKey(), stored)))
                .count();
    }

    private boolean isRemoved(Route route, Stored stored) {
        Stage stage = layout.stage(route.from().stage());
        SimPartition partition = brokers.partition(stage.partition(route.from().index()));
        return stage.kind() == Stage.Kind.BRIDGE
                ? Cleaner.hasRemoved(partition, stored)
                : stored.payload().foreignCopy(layout, signer, route.from()) != null;
    }

    private Queue<Stored> waiting(Route route) {
        return waiting.computeIfAbsent(route, _ -> new ArrayDeque<>());
    }
}
