package dev.tidewater.core.bin;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Block;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// The order of an exchange's records of one time, from [Rules#FOURTH] on. A stage runs its own timers before its
/// records, so its receivers must put what those timers sent before what earlier stages' timers caused.
///
/// Totals come first, then the records that go back to timers, deepest stage first, and then those of events. All
/// else goes by the causes' bytes. From [Rules#SIXTH] on, a keyed table's changes come before the timers' records.
final class RecordOrder {
    private static final int TOTALS = -1;
    private static final int EVENTS = Integer.MAX_VALUE;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Run(int origin, long[] places) {}

    /// For each stage, the most exchanges between a source and it.
    private final int[] depths;

    /// The stages whose events are the changes that come first.
    private final BitSet tables = new BitSet();

    private RecordOrder(Layout layout) {
        List<Stage> stages = layout.stages();
        depths = new int[stages.size()];
        for (Stage stage : stages) {
            if (layout.graph().rules() >= Rules.SIXTH
                    && layout.graph().nodes().get(stage.root()) instanceof Node.Source source
                    && source.bridging().isTable()) {
                tables.set(stage.index());
            }
            for (Channel channel : stage.channels()) {
                if (channel instanceof Channel.Exchange(int to)) {
                    depths[to] = Math.max(depths[to], depths[stage.index()] + 1);
                }
            }
        }
    }

    /// Null under earlier rules, which go by bytes alone.
    static @Nullable RecordOrder of(Layout layout) {
        return layout.graph().rules() >= Rules.FOURTH ? new RecordOrder(layout) : null;
    }

    /// Whether what it has arranged is in another version's order too.
    boolean agreesWith(@Nullable RecordOrder other) {
        return other != null && tables.equals(other.tables);
    }

    /// Arranges the first `count` places, which are sorted by their records' bytes. Returns whether any may have moved.
    boolean arrange(long[] places, int count, LongFunction<Slice> recordIn) {
        if (originOf(recordIn.apply(places[0])) == originOf(recordIn.apply(places[count - 1]))) {
            return false;
        }
        List<Run> runs = new ArrayList<>();
        for (int from = 0; from < count; ) {
            int origin = originOf(recordIn.apply(places[from]));
            int end = from + 1;
            for (int high = count; end < high; ) {
                int middle = (end + high) >>> 1;
                if (originOf(recordIn.apply(places[middle])) == origin) {
                    end = middle + 1;
                } else {
                    high = middle;
                }
            }
            runs.add(new Run(origin, Arrays.copyOfRange(places, from, end)));
            from = end;
        }
        runs.sort(Comparator.comparingInt(run -> rankOf(run.origin())));
        int at = 0;
        for (Run run : runs) {
            System.arraycopy(run.places(), 0, places, at, run.places().length);
            at += run.places().length;
        }
        return true;
    }

    /// The stage whose timer a record goes back to, [#TOTALS] or [#EVENTS]. It rises with the bytes.
    /// Where there are tables, an event gives its stage plus the number of stages.
    private int originOf(Slice record) {
        Slice cause = Entries.causeOf(record);
        if (Block.isIn(cause)) {
            return TOTALS;
        }
        boolean isOfTimer = cause.length() > Integer.BYTES && Entries.isTimer(cause);
        boolean counts = isOfTimer || (!tables.isEmpty() && cause.length() > Integer.BYTES);
        int stage = counts ? ByteBuffer.wrap(cause.array()).getInt(cause.offset() + 1) : EVENTS;
        return stage >= 0 && stage < depths.length ? stage + (isOfTimer ? 0 : depths.length) : EVENTS;
    }

    /// Records go by this, and then by their bytes.
    int rankOf(Slice record) {
        return rankOf(originOf(record));
    }

    private int rankOf(int origin) {
        if (origin < depths.length) {
            return origin == TOTALS ? Integer.MIN_VALUE : -depths[origin];
        }
        return tables.get(origin - depths.length) ? Integer.MIN_VALUE + 1 : Integer.MAX_VALUE;
    }
}
