package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.guard.Failure;
import dev.tidewater.api.guard.InputId;
import dev.tidewater.api.guard.LimitExceeded;
import dev.tidewater.api.guard.LoneTry;
import dev.tidewater.api.registry.SchemaAwaited;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.model.RejectReason;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.BinState;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/// The inputs of one lane that do not simply run: those that wait for a decision, and those that one has rejected.
///
/// To its bin a [Suspect] looks like a cold cell. It changes nothing, and is tried again later.
public final class Suspects {
    /// For how much of a lane's time a bin is not rehearsed, once a rehearsal has passed a limit.
    private static final long UNREHEARSED_MS = 60_000;

    /// Searches for more suspects stop at so many that wait, or so many decisions that are still kept.
    private static final int MOST_WAITING = 512;

    private static final int MOST_REJECTED = 16_000;

    /// An input that all writers know to have hung, or to keep failing.
    ///
    /// @param hang null unless it has hung
    /// @param attempt rises whenever another try is allowed
    /// @param isParked whether nothing may run it
    public record Stuck(InputId id, int bin, @Nullable Failure hang, int attempt, boolean isParked) {}

    /// A call of job code.
    ///
    /// @param input null for a rehearsal or an inspection
    /// @param attempt that of a [Stuck] input's try, or 0
    public record Running(int bin, long timeMs, @Nullable Suspect input, int attempt) {}

    private static final class Decision {
        final int bin;
        final String reason;
        /// The cells of the copy that came to its input last.
        WeakReference<@Nullable BinState> metBy = new WeakReference<>(null);

        Decision(int bin, String reason) {
            this.bin = bin;
            this.reason = reason;
        }
    }

    private final Stage stage;
    private final int lane;
    private final Step step;
    private final ByteWriter cause = new ByteWriter();
    private final Map<InputId, Suspect> waiting = new LinkedHashMap<>();
    private final Map<InputId, Decision> rejected = new HashMap<>();
    /// Of those that are stuck, the ones that have hung become suspects without a call.
    private final Map<InputId, Stuck> listed = new HashMap<>();
    /// Those of them that have got through when they last came here.
    private final Set<InputId> passed = new HashSet<>();
    /// For each bin that has one, the time of its latest such input.
    private final Map<Integer, Long> latestByBin = new HashMap<>();

    private long latestMs = Long.MIN_VALUE;
    /// See [Running#attempt]. The watchdog reads it.
    private volatile int attemptUnderWay;

    private boolean hasNew;
    /// Whether the last failure took little time and memory.
    private boolean wasCheap;

    Suspects(Stage stage, int lane, Step step) {
        this.stage = stage;
        this.lane = lane;
        this.step = step;
    }

    /// Whether the step that has begun may be one of these inputs. If so it has to go through [#run].
    boolean mayInclude() {
        return step.timeMs <= latestMs && step.timeMs <= latestByBin.getOrDefault(binOfStep(), Long.MIN_VALUE);
    }

    /// The same for any input of a time.
    boolean mayIncludeAnyAt(long timeMs) {
        return timeMs <= latestMs;
    }

    /// Runs the step that has begun, unless it waits or is rejected. Returns why it is rejected, or null.
    @Nullable
    String run(Runnable call) {
        if (step.isRehearsal) {
            return null; // It has no true time or cause to be known by, and may be one that never ends.
        }
        InputId id = idOfStep();
        Decision decision = rejected.get(id);
        if (decision != null) {
            decision.metBy = new WeakReference<>(step.cells.bin());
            return step.refuse(RejectReason.BROKE_JOB, decision.reason);
        }
        Suspect suspect = waiting.get(id);
        if (suspect == null) {
            return meet(id, call);
        }
        if (!suspect.isRetryDue || !step.guard.takeTurn()) {
            return holdUp(suspect);
        }
        Failure failure = retry(suspect, call);
        if (!step.isCold) {
            suspect.isRetryDue = false;
            if (failure == null || failure.kind() == Failure.Kind.CERTAIN) {
                waiting.remove(id);
                if (listed.containsKey(id)) {
                    passed.add(id);
                }
            }
        }
        return conclude(failure);
    }

    /// Runs an input that is no suspect so far.
    private @Nullable String meet(InputId id, Runnable call) {
        Stuck stuck = listed.get(id);
        if (stuck != null && stuck.hang() != null) {
            return conclude(stuck.hang());
        }
        String rejection = judge(step.guard.run(call), call);
        if (stuck != null && !step.isCold) {
            passed.add(id);
        }
        return rejection;
    }

    /// A stuck input waits for its cold cells, since it may have hung in a loop that catches what abandons a call.
    private @Nullable Failure retry(Suspect suspect, Runnable call) {
        attemptUnderWay = suspect.attempt;
        step.waitsForCells = suspect.isStuck();
        try (LoneTry _ = suspect.isStuck() ? LoneTry.begin(step.guard) : null) {
            if (suspect.isStuck()) {
                step.guard.noteEarlierTasks();
            }
            return Failure.ofGenerous(suspect.retryTime, step.guard, afresh(call));
        } finally {
            step.waitsForCells = false;
            attemptUnderWay = 0;
            step.guard.endTurn();
        }
    }

    /// Takes what the step's first call threw, or null. Returns why it is rejected, or null.
    @Nullable
    String judge(@Nullable Throwable thrown, Runnable call) {
        if (thrown instanceof LimitExceeded || thrown instanceof OutOfMemoryError) {
            step.release();
            if (step.isRehearsal) {
                watch(binOfStep(), step.timeMs + UNREHEARSED_MS);
            }
        }
        boolean counts = thrown != null && !step.isCold && !step.isRehearsal && step.failure == null;
        return conclude(counts ? Failure.of(thrown, step.guard, afresh(call)) : null);
    }

    private Runnable afresh(Runnable call) {
        return () -> {
            step.undo();
            call.run();
        };
    }

    private @Nullable String conclude(@Nullable Failure failure) {
        if (step.failure != null) {
            throw step.failure;
        }
        if (failure == null || step.isCold) {
            return null;
        }
        if (failure.kind() == Failure.Kind.CERTAIN) {
            return failure.reason();
        }
        if (SchemaAwaited.isIn(failure.thrown())) {
            step.isCold = true;
            return null;
        }
        step.release();
        hasNew = true;
        wasCheap = failure.kind() == Failure.Kind.LIKELY
                && !(failure.thrown() instanceof LimitExceeded || failure.thrown() instanceof VirtualMachineError);
        Suspect suspect = waiting.computeIfAbsent(idOfStep(), _ -> suspectOfStep(cause.toArray(), failure));
        passed.remove(suspect.id);
        suspect.failure = failure;
        watch(suspect.bin, step.timeMs);
        return holdUp(suspect);
    }

    private Suspect suspectOfStep(byte[] itsCause, Failure failure) {
        InputId id = InputId.of(step.timeMs, itsCause);
        return new Suspect(stage.index(), binOfStep(), id, itsCause, step.keyBytes.toArray(), step.isOfAgenda, failure);
    }

    /// An input that is passing its key's timers or rows waits for its turn, since they must be decided before it.
    private @Nullable String holdUp(Suspect suspect) {
        if (!step.ignoresTimers && !step.passesRows) {
            suspect.metBy = step.cells.bin();
        }
        step.ignoresTimers = false;
        step.isCold = true;
        return null;
    }

    private InputId idOfStep() {
        cause.truncate(0);
        step.cause.accept(cause);
        return InputId.of(step.timeMs, cause.toArray());
    }

    private int binOfStep() {
        Slice key = step.keyBytes;
        int hash = KeyHash.of(key.array(), key.offset(), key.length());
        return stage.laneOf(hash) == lane ? stage.binOf(hash) : Stage.HOUSEKEEPING_BIN;
    }

    private void watch(int bin, long throughMs) {
        latestByBin.merge(bin, throughMs, Math::max);
        latestMs = Math.max(latestMs, throughMs);
    }

    /// Has an input rejected from now on, without a call of the job's code. Returns its suspect, if it was waiting.
    ///
    /// Its key's later suspects failed on a copy that had got through it, so they have to run again.
    public @Nullable Suspect reject(InputId input, int bin, String reason, LongPredicate isItsKeyId) {
        rejected.put(input, new Decision(bin, reason));
        watch(bin, input.timeMs());
        Suspect own = waiting.remove(input);
        waiting.values()
                .removeIf(other ->
                        other.bin == bin && other.id.timeMs() >= input.timeMs() && isItsKeyId.test(other.keyId));
        return own;
    }

    /// Whether an input is rejected, and this copy of its bin was not the last to come to it.
    public boolean hasYetToMeet(Bin copy, InputId input) {
        Decision decision = rejected.get(input);
        return decision != null && !decision.metBy.refersTo(copy.cells);
    }

    /// Has the inputs that have hung become suspects, in place of those that were listed before.
    public void list(List<Stuck> stuck) {
        listed.clear();
        for (Stuck input : stuck) {
            listed.put(input.id(), input);
            watch(input.bin(), input.id().timeMs());
            Suspect suspect = waiting.get(input.id());
            if (suspect != null && input.hang() != null && (suspect.attempt != input.attempt() || input.isParked())) {
                suspect.failure = input.hang();
            }
        }
        passed.retainAll(listed.keySet());
    }

    /// Keeps rehearsals from a bin for a while, since one has hung at this time.
    public void barRehearsals(int bin, long timeMs) {
        watch(bin, timeMs + UNREHEARSED_MS);
    }

    /// Whether a stuck input got through when it last came here.
    public boolean hasPassed(InputId input) {
        return passed.contains(input);
    }

    /// The call that has hung, if it is in this lane's step. It only reads, since another thread may call it.
    public @Nullable Running describe(Failure hang) {
        long call = step.call;
        if (!step.guard.isIn(call)) {
            return null;
        }
        Suspect input = null;
        if (!step.isRehearsal && !step.isInspection) {
            ByteWriter itsCause = new ByteWriter();
            step.cause.accept(itsCause);
            input = suspectOfStep(itsCause.toArray(), hang);
        }
        Running running = new Running(binOfStep(), step.timeMs, input, attemptUnderWay);
        return step.guard.isIn(call) ? running : null;
    }

    /// Whether an input has failed since the last search for more, in a way that makes another search worth its cost.
    public boolean callForSearch() {
        return hasNew && hasRoom();
    }

    /// Whether a search may go on.
    public boolean hasRoom() {
        return wasCheap && waiting.size() < MOST_WAITING && rejected.size() < MOST_REJECTED;
    }

    public void endSearch() {
        hasNew = false;
    }

    public int rejectedCount() {
        return rejected.size();
    }

    /// Forgets the decisions that pass a test of their bin and input.
    public void forgetIf(BiPredicate<Integer, InputId> isSpent) {
        rejected.entrySet().removeIf(entry -> isSpent.test(entry.getValue().bin, entry.getKey()));
    }

    public boolean isWaiting(Suspect suspect) {
        return suspect.equals(waiting.get(suspect.id));
    }

    /// One that is removed runs as usual if it comes again.
    public Collection<Suspect> waiting() {
        return waiting.values();
    }
}
