package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// How each bin's latest [Cut] came about, and whether it counts all output. No decision about ownership rests on it.
public final class CutOrigins {
    public enum Origin {
        /// A scan, or the job's start.
        TAKEOVER,
        RELEASE_AS_AGREED,
        RELEASE_AT_ANOTHER_TIME,
        /// It comes from a summary that does not say.
        UNKNOWN
    }

    /// The form in a summary. A bin in none of the first three has an unknown origin.
    ///
    /// @param exactOwners the bins whose owner's counts are whole, and so will be those of its release
    public record Stored(BinSet takenOver, BinSet asAgreed, BinSet atAnotherTime, BinSet exact, BinSet exactOwners) {
        private static final Stored NOTHING =
                new Stored(BinSet.EMPTY, BinSet.EMPTY, BinSet.EMPTY, BinSet.EMPTY, BinSet.EMPTY);
    }

    private final Origin[] origins;
    private final BitSet exact = new BitSet();
    private final BitSet exactOwners = new BitSet();

    CutOrigins(int bins) {
        origins = new Origin[bins];
        Arrays.fill(origins, Origin.TAKEOVER);
        exact.set(0, bins);
        exactOwners.set(0, bins);
    }

    public Origin of(int bin) {
        return origins[bin];
    }

    /// Whether the cut's ordinals are known to count all that the sinks were sent. Otherwise they may be too low.
    public boolean isExact(int bin) {
        return exact.get(bin);
    }

    /// An owner passes on what its own start left out, unless it has marked the bin since.
    void onReleased(int bin, boolean asAgreed) {
        origins[bin] = asAgreed ? Origin.RELEASE_AS_AGREED : Origin.RELEASE_AT_ANOTHER_TIME;
        exact.set(bin, exactOwners.get(bin));
    }

    void onScanned(int bin, boolean isExact) {
        origins[bin] = Origin.TAKEOVER;
        exact.set(bin, isExact);
        exactOwners.set(bin, isExact);
    }

    /// An owner takes its counts from its copy of the bin with each mark.
    void onMarked(int bin) {
        exactOwners.set(bin);
    }

    Stored store() {
        return new Stored(
                binsOf(Origin.TAKEOVER),
                binsOf(Origin.RELEASE_AS_AGREED),
                binsOf(Origin.RELEASE_AT_ANOTHER_TIME),
                BinSet.copyOf(exact),
                BinSet.copyOf(exactOwners));
    }

    private BinSet binsOf(Origin origin) {
        return BinSet.of(IntStream.range(0, origins.length).filter(bin -> origins[bin] == origin));
    }

    void load(@Nullable Stored stored) {
        Stored known = stored == null ? Stored.NOTHING : stored;
        Arrays.fill(origins, Origin.UNKNOWN);
        known.takenOver().stream().forEach(bin -> origins[bin] = Origin.TAKEOVER);
        known.asAgreed().stream().forEach(bin -> origins[bin] = Origin.RELEASE_AS_AGREED);
        known.atAnotherTime().stream().forEach(bin -> origins[bin] = Origin.RELEASE_AT_ANOTHER_TIME);
        exact.clear();
        known.exact().stream().forEach(exact::set);
        exactOwners.clear();
        known.exactOwners().stream().forEach(exactOwners::set);
    }
}
