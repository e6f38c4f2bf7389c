package dev.tidewater.tools.verify;

import dev.tidewater.api.Headers;
import dev.tidewater.tools.verify.Finding.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Matches the records that must appear in one order against those that did. It holds only the side that is ahead.
/// At the first difference it stops matching, and keeps what follows on both sides to tell what went wrong.
final class Sequence implements BinOutput {
    private static final int LOOKAHEAD = 256;

    private final Deque<Emission> due = new ArrayDeque<>(2);
    private final Deque<Emission> found = new ArrayDeque<>(2);
    private @Nullable Emission lastMatched;
    private long expected;
    private long matched;
    private long nextOrdinal;
    private boolean diverged;
    private boolean hasBrokenOrdinals;

    @Override
    public void expect(byte @Nullable [] key, byte @Nullable [] value, Headers headers, long timeMs) {
        add(due, new Emission(key, value, headers, timeMs, expected++, -1));
    }

    @Override
    public void find(Emission record, int generation) {
        hasBrokenOrdinals |= record.ordinal() != nextOrdinal++;
        add(found, record);
    }

    @Override
    public boolean hasBrokenOrdinals() {
        return hasBrokenOrdinals;
    }

    private void add(Deque<Emission> side, Emission record) {
        if (!diverged || side.size() < LOOKAHEAD) {
            side.add(record);
        }
        if (!diverged && !due.isEmpty() && !found.isEmpty()) {
            diverged = !due.element().sameAs(found.element()) || found.element().ordinal() != matched;
            if (!diverged) {
                due.remove();
                lastMatched = found.remove();
                matched++;
            }
        }
    }

    @Override
    public long matched() {
        return matched;
    }

    /// How many records have been found, if none has been dropped after a difference.
    long foundCount() {
        return matched + found.size();
    }

    @Override
    public boolean isWaiting() {
        return !diverged && !due.isEmpty();
    }

    @Override
    public Optional<Finding> judge(String where, Predicate<Emission> beyondEnd) {
        Emission wanted = due.peek();
        Emission got = found.peek();
        if (got == null) {
            return Optional.ofNullable(wanted)
                    .map(lost -> new Finding(Kind.LOST, lost.timeMs(), where, lost + " never came"));
        }
        boolean repeat = got.ordinal() < matched || (lastMatched != null && got.sameAs(lastMatched));
        if (wanted == null) {
            return got.ordinal() == matched && beyondEnd.test(got)
                    ? Optional.empty()
                    : Optional.of(new Finding(
                            repeat ? Kind.DOUBLED : Kind.SURPLUS,
                            got.timeMs(),
                            where,
                            "nothing was due, found " + got));
        }
        return Optional.of(new Finding(
                kind(wanted, got, repeat), wanted.timeMs(), where, "expected " + wanted + ", found " + got));
    }

    private Kind kind(Emission wanted, Emission got, boolean repeat) {
        if (wanted.sameAs(got)) {
            return Kind.MISNUMBERED;
        }
        if (repeat) {
            return Kind.DOUBLED;
        }
        boolean wantedComesLater = found.stream().anyMatch(wanted::sameAs);
        boolean gotIsEarly = got.ordinal() > matched || due.stream().anyMatch(got::sameAs);
        if (gotIsEarly) {
            return wantedComesLater ? Kind.REORDERED : Kind.LOST;
        }
        return wantedComesLater ? Kind.SURPLUS : Kind.ALTERED;
    }
}
