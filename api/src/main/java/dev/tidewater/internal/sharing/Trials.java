package dev.tidewater.internal.sharing;

import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Makes a call again if a [SharedValue] found a change in it. What changed may be a constant that fills a field on
/// demand, which must keep its identity. Only another run can tell: the input's own objects are then new, and a
/// constant is the same. The same goes for an object that cannot be guarded, which a constant need not be.
public final class Trials {
    private static final ThreadLocal<Trials> OWN = ThreadLocal.withInitial(Trials::new);
    private static final int NOWHERE = -1;
    private static final int REFUSAL = -2;

    /// For the objects of values that were changed, the run that first met each. Null while there are none.
    private @Nullable IdentityHashMap<Object, Integer> firstRuns;

    /// From 1, or 0 outside a call.
    private int run;

    /// The first run that may go where none before it has, and so meet objects that no run has met.
    private int untriedRun;

    private boolean foundChange;
    /// Whether the run before may have gone astray, so that this one is the first to take the true path.
    private boolean foundConstant;

    /// The nodes whose readers get copies of what they emit.
    private final BitSet copying = new BitSet();

    /// Where a run last stopped early: at a node's `emit`, at a [#REFUSAL], or [#NOWHERE].
    private int stoppedAt;

    private boolean isRefused;

    private Trials() {}

    /// Makes a call until no change is in doubt.
    ///
    /// @param undo takes back what a run did, or gives false if the call is not to be made again
    public static void run(Runnable call, BooleanSupplier undo) {
        Trials trials = OWN.get();
        trials.untriedRun = 1;
        trials.stoppedAt = NOWHERE;
        trials.isRefused = false;
        trials.copying.clear();
        try {
            for (trials.run = 1; ; trials.run++) {
                trials.foundChange = false;
                trials.foundConstant = false;
                try {
                    call.run();
                } catch (RuntimeException | AssertionError e) {
                    if (trials.isInDoubt() && undo.getAsBoolean()) {
                        continue;
                    }
                    throw e;
                }
                if (!trials.isInDoubt() || !undo.getAsBoolean()) {
                    return;
                }
            }
        } finally {
            trials.run = 0;
            trials.firstRuns = null;
        }
    }

    private boolean isInDoubt() {
        return !isRefused && (run < untriedRun || (foundChange && (run == untriedRun || foundConstant)));
    }

    static Trials ofThisThread() {
        return OWN.get();
    }

    boolean isRepeating() {
        return run > 1;
    }

    /// Says that this run counts only if none of these objects is a constant.
    void doubt(Stream<Object> objects) {
        if (run > 0) {
            foundChange = true;
            IdentityHashMap<Object, Integer> runs = firstRuns == null ? new IdentityHashMap<>() : firstRuns;
            objects.forEach(object -> runs.putIfAbsent(object, run));
            firstRuns = runs;
        }
    }

    /// Says that readers have changed what a node emitted, and returns what is to end this run.
    RuntimeException stopAtEmit(int node) {
        if (stopsAgainAt(node)) {
            copying.set(node);
        }
        return new IllegalStateException("a reader changed an emitted value, so this call will be made again");
    }

    /// Says that this run ends at a value which cannot be guarded.
    void refuse() {
        isRefused |= stopsAgainAt(REFUSAL);
    }

    /// Whether the run before stopped at the same place, and no constant has turned out to be the reason.
    private boolean stopsAgainAt(int place) {
        boolean isAgain = place == stoppedAt && run == untriedRun && !foundConstant;
        if (run >= untriedRun) {
            stoppedAt = place;
            untriedRun = run + 1;
        }
        return isAgain;
    }

    boolean copiesAfter(int node) {
        return copying.get(node);
    }

    /// Whether an earlier run of the present call has met an object.
    boolean isConstant(Object object) {
        int first = firstRuns == null ? run : firstRuns.getOrDefault(object, run);
        foundConstant |= first == run - 1;
        return first < run;
    }
}
