package dev.tidewater.core.progress;

import dev.tidewater.core.log.Offsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Tells a bridge that has gone back where its earlier copies are. They stand in for the originals that compaction or
/// retention has removed since.
///
/// @param rollback the number of the one that has taken it back
/// @param from the offsets to which it went back. It begins anew in a partition that has none.
/// @param copies for each home lane, the offsets among which they lie
/// @param ends where the bridged partitions ended then
/// @param doubts one for each loss in the bridged topic after which the job went back
public record Salvage(
        int rollback, Map<Integer, Long> from, List<Offsets> copies, List<Long> ends, List<Doubt> doubts) {
    /// A copy from before the rollback is that of a lost record, if its original had this offset or a later one.
    public record Doubt(int rollback, int partition, long from) {}

    public long end(int partition) {
        return partition < ends.size() ? ends.get(partition) : 0;
    }

    public boolean isPassedBy(Map<Integer, Long> offsets) {
        return IntStream.range(0, ends.size())
                .allMatch(partition -> offsets.getOrDefault(partition, 0L) >= end(partition));
    }

    /// The same with an earlier rollback's doubts, and with its copies if the bridge still needs those.
    Salvage after(Salvage earlier, boolean needsCopies) {
        List<Offsets> both = new ArrayList<>(copies);
        for (int lane = 0; needsCopies && lane < earlier.copies.size(); lane++) {
            Offsets old = earlier.copies.get(lane);
            if (lane < copies.size()) {
                both.set(
                        lane,
                        new Offsets(
                                Math.min(old.from(), copies.get(lane).from()),
                                copies.get(lane).to()));
            } else {
                both.add(old);
            }
        }
        Map<Integer, Long> least = new TreeMap<>(from);
        if (needsCopies) {
            least.keySet().retainAll(earlier.from.keySet());
            least.replaceAll((partition, offset) -> Math.min(offset, earlier.from.getOrDefault(partition, offset)));
        }
        return new Salvage(
                rollback,
                least,
                both,
                ends,
                Stream.concat(earlier.doubts.stream(), doubts.stream())
                        .distinct()
                        .toList());
    }
}
