package dev.tidewater.sim.invariant;

import dev.tidewater.core.wire.OutputPosition;
import java.util.HashMap;
import java.util.Map;

/// Each strand's output, in each sink, is gap-free, duplicate-free and in strict position order.
public final class OutputHasNoGapOrRepeat implements Invariant {
    private record Stream(Bin bin, int series) {}

    private final Map<Stream, OutputPosition> last = new HashMap<>();

    @Override
    public void onOutput(Sent output) {
        if (output.channel() < 0) {
            throw broken(output + " is in a partition that " + output.bin() + " does not write to");
        }
        OutputPosition position = output.position();
        OutputPosition before = last.put(new Stream(output.bin(), output.series()), position);
        boolean follows = before == null
                ? position.ordinal() == 0
                : position.ordinal() == before.ordinal() + 1
                        && position.timeMs() >= before.timeMs()
                        && position.generation() >= before.generation();
        if (!follows) {
            throw broken(output + " follows " + before);
        }
    }
}
