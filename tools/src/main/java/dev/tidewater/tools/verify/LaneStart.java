package dev.tidewater.tools.verify;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.CellNames;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.state.offline.CheckpointReader;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testkit.EarlierState;
import dev.tidewater.tools.Unchecked;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/// The checkpoints from which a source lane's check starts, in place of empty state.
final class LaneStart implements EarlierState {
    private static final int READS_AT_ONCE = 32;

    private final Layout layout;
    private final LaneId lane;
    private final long offset;
    private final Map<BinSet, CheckpointReader> readers = new LinkedHashMap<>();

    LaneStart(Layout layout, LaneId lane, List<Footing.Start> starts, CheckpointStore store) {
        this.layout = layout;
        this.lane = lane;
        offset = starts.getFirst().current().offset();
        for (Footing.Start start : starts) {
            CheckpointReader reader = Unchecked.get(
                    () -> new CheckpointReader(store, lane, start.current().id()));
            if (start.current().offset() != offset || !reader.hasCellsOnly()) {
                throw new IllegalStateException(
                        "a check starts only from checkpoints of one offset, with no timers and no output before them");
            }
            readers.put(start.bins(), reader);
        }
    }

    /// The first of the lane's records that the checkpoints do not reflect.
    long offset() {
        return offset;
    }

    @Override
    public List<Optional<byte[]>> read(List<? extends EarlierState.Name> cells) {
        return cells.stream()
                .gather(Gatherers.<EarlierState.Name, Optional<byte[]>>mapConcurrent(READS_AT_ONCE, this::read))
                .toList();
    }

    private Optional<byte[]> read(EarlierState.Name cell) {
        Node.Keyed node = (Node.Keyed) layout.graph().nodes().get(cell.node());
        ByteWriter name = new ByteWriter();
        CellNames.write(name, CellNames.stateNumber(node.name(), cell.state()), Slice.of(cell.keyBytes()));
        name.putBytes(cell.entryBytes());
        int bin = Homes.bin(layout.stage(lane.stage()), lane.index(), cell.keyBytes());
        return readers.entrySet().stream()
                .filter(reader -> reader.getKey().contains(bin))
                .findFirst()
                .flatMap(reader -> Unchecked.get(
                        () -> Optional.ofNullable(reader.getValue().get(bin, new Slice().set(name)))));
    }
}
