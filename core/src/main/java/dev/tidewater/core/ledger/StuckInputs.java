package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.StuckInput.Phase;
import dev.tidewater.internal.guard.InputId;
import dev.tidewater.internal.guard.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A lane's [StuckInput]s, and the rules by which records take them from phase to phase. None of this changes a result:
/// only a [Rejection] does.
public final class StuckInputs {
    private static final int KEPT_WITHOUT_INPUT = 32;

    /// As a summary holds them.
    public record Stored(List<StuckInput> inputs, List<HungCall> withoutInput) {}

    private final Map<InputId, StuckInput> inputs = new LinkedHashMap<>();
    private final List<HungCall> withoutInput = new ArrayList<>();

    /// A standby hangs along with its owner, so it takes the hang of an attempt, and not just a second one, to park.
    void onHung(HungCall call) {
        InputId id = call.input();
        if (id == null) {
            withoutInput.add(call);
            if (withoutInput.size() > KEPT_WITHOUT_INPUT) {
                withoutInput.removeFirst();
            }
            return;
        }
        StuckInput known = inputs.get(id);
        if (known == null) {
            inputs.put(id, first(id, call));
        } else if (!known.hasHung()
                || (call.attempt() == known.attempt() && !known.phase().parks())) {
            inputs.put(
                    id, known.after(call).in(known.hasHung() && known.phase() == Phase.DUE ? Phase.PARKED : Phase.DUE));
        }
    }

    void onRetry(InputId id, long limitMs) {
        inputs.computeIfPresent(
                id,
                (_, known) -> known.phase() == Phase.PASSED
                        ? known
                        : known.withLimitMs(limitMs).in(Phase.DUE));
    }

    private static StuckInput first(InputId id, HungCall call) {
        long limitMs = Limits.GENEROUS.time().toMillis();
        return new StuckInput(id, call, Phase.DUE, call.attempt() + 1, limitMs);
    }

    void onFailing(InputId id, HungCall call) {
        StuckInput known = inputs.getOrDefault(id, first(id, call));
        if (!known.phase().parks()) {
            inputs.put(id, known.after(call).in(Phase.FAILING));
        }
    }

    void onSkip(InputId id, boolean isForced) {
        inputs.computeIfPresent(id, (_, known) -> {
            if (isForced) {
                return known.in(Phase.FORCED);
            }
            return known.phase() == Phase.PARKED ? known.in(Phase.SKIPPING) : known;
        });
    }

    /// The decisions that take effect when these bins' output is given up.
    List<Rejection> forcedIn(BinSet bins) {
        return open().filter(input -> input.phase() == Phase.FORCED && bins.contains(input.bin()))
                .map(StuckInput::rejection)
                .toList();
    }

    void onExamined(StuckInput known, Phase found) {
        boolean follows = switch (found) {
            case PASSED -> known.phase() != Phase.PASSED;
            case COUNTED_ON -> known.phase() == Phase.PARKED || known.phase() == Phase.SKIPPING;
            case PARKED -> known.phase() == Phase.COUNTED_ON;
            case DUE, SKIPPING, FORCED, FAILING -> false;
        };
        if (follows) {
            inputs.put(known.id(), known.in(found));
        }
    }

    /// The key's other parked inputs would now meet other state, so they get another try.
    void onRejected(Rejection rejection) {
        inputs.remove(rejection.input());
        inputs.replaceAll((_, other) -> other.call().keyId() == rejection.keyId() && other.phase() != Phase.PASSED
                ? other.in(Phase.DUE)
                : other);
    }

    /// Forgets those that no replay will meet. See [Rejections#prune].
    void prune(IntToLongFunction replayedFromMs) {
        inputs.values().removeIf(input -> input.id().timeMs() < replayedFromMs.applyAsLong(input.bin()));
    }

    public @Nullable StuckInput get(InputId id) {
        return inputs.get(id);
    }

    /// In the order in which they first hung.
    public List<StuckInput> all() {
        return List.copyOf(inputs.values());
    }

    /// Those that may still hold up their bins' owners.
    public Stream<StuckInput> open() {
        return all().stream().filter(input -> input.phase() != Phase.PASSED);
    }

    public boolean isEmpty() {
        return inputs.isEmpty();
    }

    /// The latest hangs that no input answers for. They only turn off the optimisation that made the call.
    public List<HungCall> withoutInput() {
        return List.copyOf(withoutInput);
    }

    /// Null if no call has hung.
    @Nullable
    Stored store() {
        return inputs.isEmpty() && withoutInput.isEmpty() ? null : new Stored(all(), withoutInput());
    }

    void load(@Nullable Stored stored) {
        inputs.clear();
        withoutInput.clear();
        if (stored != null) {
            stored.inputs().forEach(input -> inputs.put(input.id(), input));
            withoutInput.addAll(stored.withoutInput());
        }
    }
}
