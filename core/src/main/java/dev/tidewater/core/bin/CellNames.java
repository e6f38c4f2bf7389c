package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.State;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;

/// How the cells of a keyed function's state are named, for tools that read or write checkpoints.
public final class CellNames {
    /// Cells start with a number for their state. This one is the agenda's.
    public static final int AGENDA_STATE = 0;

    private CellNames() {}

    /// A state's number follows from its name, so that a new version of the job finds the same cells.
    public static int stateNumber(String node, String state) {
        byte[] name = (node + "/" + state).getBytes(UTF_8);
        return KeyHash.of(name, 0, name.length);
    }

    /// The same in any version, where an earlier state of that name may have been dropped.
    public static int stateNumber(Graph graph, Node.Keyed operator, State state) {
        return stateNumber(operator.name(), graph.numbering().cellsOf(operator.name(), state.name()));
    }

    /// Writes a cell's name. A map's entry follows it.
    public static void write(ByteWriter out, int stateNumber, Slice key) {
        FrameCells.writeName(out, stateNumber, key);
    }
}
