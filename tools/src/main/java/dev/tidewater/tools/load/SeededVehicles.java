package dev.tidewater.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.CellNames;
import dev.tidewater.core.log.Slice;
import dev.tidewater.fleet.LearnedState;
import dev.tidewater.state.offline.CheckpointBuilder;

/// One bin's vehicles, with the state that a prefill would give them: a codebook for each map cell, and then a count.
final class SeededVehicles implements CheckpointBuilder.Cells {
    private static final int COUNT = CellNames.stateNumber(LearnedState.NODE, LearnedState.COUNT);
    private static final int CODEBOOKS = CellNames.stateNumber(LearnedState.NODE, LearnedState.CODEBOOKS);

    private final int[] numbers;
    private final int mapCells;

    SeededVehicles(int[] numbers, int mapCells) {
        if ((long) numbers.length * (mapCells + 1) > Integer.MAX_VALUE / 2) {
            throw new IllegalArgumentException("That is too much state for one bin. Use more bins.");
        }
        this.numbers = numbers;
        this.mapCells = mapCells;
    }

    @Override
    public int count() {
        return numbers.length * (mapCells + 1);
    }

    @Override
    public long bytes() {
        return (long) numbers.length * mapCells * Traffic.CELL_BYTES;
    }

    @Override
    public void writeName(int cell, ByteWriter out) {
        int mapCell = cell % (mapCells + 1);
        CellNames.write(out, mapCell == mapCells ? COUNT : CODEBOOKS, Slice.of(keyOf(cell)));
        if (mapCell < mapCells) {
            LearnedState.writeEntry(idOf(mapCell), out);
        }
    }

    @Override
    public void writeValue(int cell, ByteWriter out) {
        int mapCell = cell % (mapCells + 1);
        if (mapCell == mapCells) {
            LearnedState.writeCount(mapCells, out);
        } else {
            int[] signals = new int[TelemetryWriter.SIGNALS];
            LaneTraffic.usualSignals(numbers[cell / (mapCells + 1)], mapCell, 0, signals);
            LearnedState.writeCodebook(new String(keyOf(cell), UTF_8), idOf(mapCell), signals, out);
        }
    }

    /// The job knows a map cell by where it lies.
    private static long idOf(int mapCell) {
        return LearnedState.cellAt(TelemetryWriter.latE6(mapCell), TelemetryWriter.lonE6(mapCell));
    }

    private byte[] keyOf(int cell) {
        byte[] key = new byte[Vehicles.KEY_BYTES];
        Vehicles.writeKey(numbers[cell / (mapCells + 1)], key);
        return key;
    }
}
