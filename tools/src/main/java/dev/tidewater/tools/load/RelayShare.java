package dev.tidewater.tools.load;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.tools.Shard;
import java.util.List;
import java.util.stream.IntStream;

/// The keys that one of many relays copies. As with workers and their first bins, the lanes lie end to end and each
/// relay has an equal range, so that brokers serve as many readers and appenders as under the job.
record RelayShare(Shard relay, int laneCount) {
    static final RelayShare ALL = new RelayShare(Shard.ALL, Integer.MAX_VALUE);

    /// The lanes that hold any of its keys.
    List<Integer> lanes() {
        return IntStream.range(0, laneCount)
                .filter(lane -> relayAt(lane, 0) <= relay.index() && relay.index() <= relayAt(lane, relay.count() - 1))
                .boxed()
                .toList();
    }

    boolean has(int lane, Slice key) {
        if (relay.count() == 1) {
            return true;
        }
        long hash = KeyHash.of(key.array(), key.offset(), key.length()) & Integer.MAX_VALUE;
        return relayAt(lane, (int) ((hash * relay.count()) >>> 31)) == relay.index();
    }

    /// A lane has as many parts as there are relays.
    private long relayAt(int lane, int part) {
        return ((long) lane * relay.count() + part) / laneCount;
    }
}
