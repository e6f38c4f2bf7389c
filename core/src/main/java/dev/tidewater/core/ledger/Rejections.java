package dev.tidewater.core.ledger;

import dev.tidewater.internal.guard.InputId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The decisions to reject inputs that a lane's ledger still knows: those that a replay may meet, and the latest.
public final class Rejections {
    /// So many are kept although no checkpoint needs them, for a bin that has to replay its lane from the start.
    static final int KEPT = 1024;

    static final int WITH_STACK = 10;

    /// As a summary holds them.
    ///
    /// @param total how many there have ever been
    /// @param forgottenMs for each bin that has one, the time of its latest input whose decision is no longer kept
    public record Stored(long total, List<Rejection> kept, Map<Integer, Long> forgottenMs) {
        /// With the decisions that a replay from a restore point needs.
        Stored backTo(Stored point) {
            Map<InputId, Rejection> both = new LinkedHashMap<>();
            Stream.concat(point.kept.stream(), kept.stream()).forEach(each -> both.put(each.input(), each));
            return new Stored(Math.max(total, point.total), List.copyOf(both.values()), point.forgottenMs);
        }

        /// Whether some of the decisions since a restore point are no longer kept.
        public boolean lacksSomeSince(Stored point) {
            return kept.stream().filter(point.lacks()).count() < total - point.total;
        }

        /// Tests for a decision that is not among these.
        public Predicate<Rejection> lacks() {
            Set<InputId> inputs = kept.stream().map(Rejection::input).collect(Collectors.toSet());
            return each -> !inputs.contains(each.input());
        }

        /// The inputs that were rejected no later than one, or none if that one is not kept.
        public Stream<InputId> through(InputId last) {
            return kept.reversed().stream().map(Rejection::input).dropWhile(input -> !input.equals(last));
        }

        /// The total stays, so that [#lacksSomeSince] tells a later acceptance of them.
        Stored without(Predicate<Rejection> which) {
            return new Stored(total, kept.stream().filter(which.negate()).toList(), forgottenMs);
        }

        /// After a loss of input, other records may come before these than they were decided on.
        Stored withoutKeyIds() {
            return new Stored(total, kept.stream().map(Rejection::withoutKeyId).toList(), forgottenMs);
        }
    }

    /// Oldest first.
    private final SequencedMap<InputId, Rejection> kept = new LinkedHashMap<>();

    private final Map<Long, InputId> lastByKeyId = new HashMap<>();
    private final Map<Integer, Long> forgottenMs = new TreeMap<>();
    private long total;

    void add(Rejection rejection) {
        if (kept.putIfAbsent(rejection.input(), rejection) == null) {
            total++;
            lastByKeyId.put(rejection.keyId(), rejection.input());
            kept.reversed().values().stream()
                    .skip(WITH_STACK)
                    .findFirst()
                    .ifPresent(older -> kept.put(older.input(), older.withoutStack()));
        }
    }

    /// Forgets the oldest that no replay will meet.
    ///
    /// @param replayedFromMs gives the time of the earliest checkpoint from which a bin's owner may replay
    void prune(IntToLongFunction replayedFromMs) {
        Iterator<Rejection> oldest = kept.values().iterator();
        for (int excess = kept.size() - KEPT; excess > 0; excess--) {
            Rejection rejection = oldest.next();
            long timeMs = rejection.input().timeMs();
            if (timeMs < replayedFromMs.applyAsLong(rejection.bin())) {
                forgottenMs.merge(rejection.bin(), timeMs, Math::max);
                lastByKeyId.remove(rejection.keyId(), rejection.input());
                oldest.remove();
            }
        }
    }

    /// Oldest first.
    public Collection<Rejection> kept() {
        return Collections.unmodifiableCollection(kept.values());
    }

    /// The few that still have their stacks, newest first.
    public List<Rejection> latest() {
        return kept.reversed().values().stream().limit(WITH_STACK).toList();
    }

    /// A key's inputs are decided in their order, so this one is later than all its others.
    public @Nullable Rejection lastOfKey(long keyId) {
        InputId last = lastByKeyId.get(keyId);
        return last == null ? null : kept.get(last);
    }

    public boolean keeps(InputId input) {
        return kept.containsKey(input);
    }

    /// Whether a bin's replay from a checkpoint would find all of its decisions here.
    public boolean suffice(int bin, Checkpoint from) {
        return from.timeMs() > forgottenMs.getOrDefault(bin, Long.MIN_VALUE);
    }

    /// How many there have ever been.
    public long total() {
        return total;
    }

    Stored store() {
        return new Stored(total, List.copyOf(kept.values()), new TreeMap<>(forgottenMs));
    }

    void load(Stored stored) {
        total = stored.total();
        kept.clear();
        stored.kept().forEach(rejection -> kept.put(rejection.input(), rejection));
        lastByKeyId.clear();
        stored.kept().forEach(rejection -> lastByKeyId.put(rejection.keyId(), rejection.input()));
        forgottenMs.clear();
        forgottenMs.putAll(stored.forgottenMs());
    }
}
