package dev.tidewater.testkit;

import dev.tidewater.internal.graph.Rules;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Which time a record of a cluster's lane has, from the fifth rules on, if its stamp cannot be believed as it is.
public final class LaneStamps {
    private static final long LONGEST_LEAP_MS = 5_000;
    /// A ruling shows that a clock was behind for so long before it.
    private static final long LATELY_MS = 15_000;

    /// What a record that Tidewater has signed says about the time.
    public sealed interface Word {
        long timeMs();
    }

    /// The time has come.
    public record Confirmation(long timeMs) implements Word {}

    /// All records before the offset had arrived by the time.
    public record Ruling(long timeMs, long beforeOffset) implements Word {}

    /// The brokers' stamps between the offsets are so much ahead, and those records had arrived by the time.
    public record Correction(long timeMs, long fromOffset, long beforeOffset, long aheadMs) implements Word {}

    /// What matters here of a record.
    public record Entry(
            long offset,
            long stampMs,
            boolean isStampedByBroker,
            @Nullable Word word) {
        boolean fits(long knownMs) {
            return isStampedByBroker && stampMs - LONGEST_LEAP_MS <= knownMs;
        }

        /// Whether its word is about the moment at which it was appended.
        boolean datesItself() {
            return word != null && !(word instanceof Correction);
        }

        /// How far ahead its word shows the stamping clock to be, or 0 if that is about right.
        long errorMs() {
            long aheadMs = word == null || !datesItself() || !isStampedByBroker ? 0 : stampMs - word.timeMs();
            return Math.abs(aheadMs) > LONGEST_LEAP_MS ? aheadMs : 0;
        }
    }

    /// A search among a lane's records.
    public interface Search {
        /// The first record after an offset that passes the test, if the lane has one yet.
        Optional<Entry> firstAfter(long offset, Predicate<Entry> test);
    }

    private final Search words;
    private final Search stamps;
    private final Search peaks;
    /// Whether the last word on the stamping clock was that it is wrong.
    private boolean isClockWrong;

    /// @param words is asked only for records that have a word
    /// @param stamps is never asked for a record that it has once passed over
    /// @param peaks likewise
    public LaneStamps(Search words, Search stamps, Search peaks) {
        this.peaks = peaks;
        this.words = words;
        this.stamps = stamps;
    }

    /// The timestamp with which the lane's next record is to be given to it, or none if a later record has yet to say.
    public OptionalLong timestampMs(Entry next, SourceLane lane) {
        OptionalLong timeMs = judge(next, lane);
        if (next.word() != null && next.datesItself()) {
            isClockWrong = !next.fits(next.word().timeMs()) && (isClockWrong || next.word() instanceof Ruling);
        }
        return timeMs;
    }

    private OptionalLong judge(Entry next, SourceLane lane) {
        long leapMs = next.stampMs() - Math.max(0, Math.max(lane.timeMs(), lane.stampMs()));
        boolean isSound = next.isStampedByBroker() && leapMs <= (isClockWrong ? 0 : LONGEST_LEAP_MS);
        boolean corrects = lane.rulesForStamps() >= Rules.SIXTH;
        boolean isSlow = corrects && (leapMs < -LONGEST_LEAP_MS || next.errorMs() < 0);
        if (lane.rulesForStamps() < Rules.FIFTH || (isSound && !isSlow)) {
            return OptionalLong.of(next.stampMs());
        }
        Entry settler = next.datesItself()
                ? next
                : words.firstAfter(next.offset(), later -> settles(later, next, corrects))
                        .orElse(null);
        if (settler == null) {
            return OptionalLong.empty();
        }
        Word word = Objects.requireNonNull(settler.word());
        if (word instanceof Correction correction) {
            isClockWrong = true;
            return OptionalLong.of(Math.min(word.timeMs(), next.stampMs() - correction.aheadMs()));
        }
        if (corrects && word instanceof Ruling ruled) {
            long errorMs = settler.errorMs();
            long trueMs = next.stampMs() - errorMs;
            boolean wasFast = errorMs > 0 && leapMs >= errorMs - LONGEST_LEAP_MS;
            boolean wasSlow = errorMs < 0 && (leapMs < -LONGEST_LEAP_MS || word.timeMs() - trueMs <= LATELY_MS);
            isClockWrong = true;
            if ((wasFast || wasSlow) && next.fits(word.timeMs() + errorMs)) {
                long correctedMs = Math.min(trueMs, word.timeMs());
                if (wasFast || next.datesItself()) {
                    return OptionalLong.of(correctedMs);
                }
                // A later stamp beyond the ruling's own shows that the clock was still right here.
                Predicate<Entry> isBeyond = later -> later.offset() >= ruled.beforeOffset();
                return peaks
                        .firstAfter(
                                next.offset(),
                                isBeyond.or(later -> later.isStampedByBroker() && !later.fits(settler.stampMs())))
                        .stream()
                        .mapToLong(later -> isBeyond.test(later) ? correctedMs : next.stampMs())
                        .findFirst();
            }
        }
        if (next.fits(word.timeMs())) {
            return OptionalLong.of(next.stampMs());
        }
        if (!(word instanceof Ruling ruling)) {
            return OptionalLong.of(0);
        }
        return next.datesItself() ? OptionalLong.of(ruling.timeMs()) : overruled(next, ruling, stamps);
    }

    private static boolean settles(Entry later, Entry doubted, boolean corrects) {
        Word word = later.word();
        if (word instanceof Correction correction) {
            return corrects
                    && doubted.isStampedByBroker()
                    && doubted.offset() >= correction.fromOffset()
                    && doubted.offset() < correction.beforeOffset();
        }
        return word instanceof Ruling ruling
                ? doubted.offset() < ruling.beforeOffset()
                : word != null && doubted.fits(word.timeMs()) && !(corrects && later.errorMs() < 0);
    }

    /// It takes the next stamp that the ruling covers and bears out, or else the ruling's time.
    ///
    /// @param stamps is never asked for a record that it has once passed over
    public static OptionalLong overruled(Entry entry, Ruling ruling, Search stamps) {
        Predicate<Entry> isBeyond = later -> later.offset() >= ruling.beforeOffset();
        return stamps
                .firstAfter(
                        entry.offset(),
                        isBeyond.or(later -> later.isStampedByBroker() && later.stampMs() <= ruling.timeMs()))
                .stream()
                .mapToLong(later -> isBeyond.test(later) ? ruling.timeMs() : later.stampMs())
                .findFirst();
    }
}
