package dev.tidewater.api.sharing;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Makes a call again if a [SharedValue] found a change in it. What changed may be a constant that fills a field on
/// demand, which must keep its identity. Only another run can tell: the input's own objects are then new, and a
/// constant is the same.
public final class Trials {
    private static final ThreadLocal<Trials> OWN = ThreadLocal.withInitial(Trials::new);

    /// For the objects of values that were changed, the run that first met each. Null while there are none.
    private @Nullable IdentityHashMap<Object, Integer> firstRuns;

    /// From 1, or 0 outside a call.
    private int run;

    private boolean foundChange;
    /// Whether the run before may have gone astray, so that this one is the first to take the true path.
    private boolean foundConstant;

    private Trials() {}

    /// Makes a call until no change is in doubt.
    ///
    /// @param undo takes back what a run did, or gives false if the call is not to be made again
    public static void run(Runnable call, BooleanSupplier undo) {
        Trials trials = OWN.get();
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
        return foundChange && (run == 1 || foundConstant);
    }

    static Trials ofThisThread() {
        return OWN.get();
    }

    void onChangeIn(List<Noted> objects) {
        if (run > 0) {
            foundChange = true;
            if (firstRuns == null) {
                firstRuns = new IdentityHashMap<>();
            }
            for (Noted noted : objects) {
                firstRuns.putIfAbsent(noted.object, run);
            }
        }
    }

    /// Whether an earlier run of the present call has met an object.
    boolean isConstant(Object object) {
        int first = firstRuns == null ? run : firstRuns.getOrDefault(object, run);
        foundConstant |= first == run - 1;
        return first < run;
    }
}
