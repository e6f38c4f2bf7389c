package dev.tidewater.core.ledger;

import dev.tidewater.core.log.Offsets;
import java.util.List;
import java.util.stream.Stream;

/// The latest long stretches of a source's lane in which no record settles a stamp. One that can follows each. They
/// only save reading, and decide no time.
public record Searches(List<Offsets> stretches) {
    public static final Searches NONE = new Searches(List.of());

    private static final int KEPT = 8;

    /// A cursor's access to those of its lane's ledger.
    public interface Shared {
        /// For a run without a ledger.
        Shared NOT = new Shared() {
            @Override
            public Searches known() {
                return NONE;
            }

            @Override
            public void tell(int rollback, Offsets stretch) {}
        };

        Searches known();

        /// Makes a stretch known that was searched after the rollback with this number.
        void tell(int rollback, Offsets stretch);
    }

    Searches plus(Offsets stretch) {
        return new Searches(Stream.concat(Stream.of(stretch), stretches.stream())
                .distinct()
                .limit(KEPT)
                .toList());
    }

    /// Where the stretch ends that holds an offset, or -1.
    public long endOf(long offset) {
        for (Offsets stretch : stretches) {
            if (stretch.contains(offset)) {
                return stretch.to();
            }
        }
        return -1;
    }
}
