package dev.tidewater.tools.load;

import dev.tidewater.core.ledger.History;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.verify.Ledgers;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Sorts scores by what has happened to their bins, so that the many keys that stayed cannot hide the few that moved.
///
/// @param generations for each lane, the highest generation when the load began
/// @param watched the bins to keep apart whatever happens to them, by their numbers within the stage
public record Cohorts(List<Integer> generations, BitSet watched) {
    /// For outputs that carry no position.
    public static final Cohorts NONE = new Cohorts(List.of(), new BitSet());

    public static final String STAYED = "scores.stayed";
    public static final String MOVED = "scores.moved";
    public static final String WATCHED = "scores.watched";

    /// As the ledgers stand now, watching the bins that these workers own.
    public static Cohorts read(Ledgers ledgers, Shard shard, Collection<String> watchedWorkers) {
        Integer[] generations = new Integer[ledgers.layout().stage(0).lanes()];
        Arrays.fill(generations, 0);
        BitSet watched = new BitSet();
        Stage stage = ledgers.layout().stage(0);
        for (int lane : shard.lanes(generations.length)) {
            History history = ledgers.history(new LaneId(0, lane));
            generations[lane] = history.ledger().generation();
            history.tenures().stream()
                    .filter(span -> span.ending() == null && watchedWorkers.contains(span.worker()))
                    .flatMapToInt(span -> IntStream.range(0, stage.strands())
                            .map(strand -> stage.strandNumber(0, span.bin(), strand)))
                    .forEach(watched::set);
        }
        return new Cohorts(List.of(generations), watched);
    }

    String of(int lane, @Nullable Slice header) {
        if (header == null || generations.isEmpty()) {
            return STAYED;
        }
        OutputPosition position = OutputPosition.read(header);
        if (watched.get(position.bin())) {
            return WATCHED;
        }
        return position.generation() > generations.get(lane) ? MOVED : STAYED;
    }
}
