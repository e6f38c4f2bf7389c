package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.RejectReason;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.BinState;
import dev.tidewater.internal.guard.Failure;
import dev.tidewater.internal.guard.InputId;
import dev.tidewater.internal.guard.LimitExceeded;
import dev.tidewater.internal.guard.LoneTry;
import dev.tidewater.internal.registry.SchemaAwaited;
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
    private final Frame frame;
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

    Suspects(Stage stage, int lane, Frame frame) {
        this.stage = stage;
        this.lane = lane;
        this.frame = frame;
    }

    /// Whether the frame that has begun may be one of these inputs. If so it has to go through [#run].
    boolean mayInclude() {
        return frame.timeMs <= latestMs && frame.timeMs <= latestByBin.getOrDefault(binOfFrame(), Long.MIN_VALUE);
    }

    /// The same for any input of a time.
    boolean mayIncludeAnyAt(long timeMs) {
        return timeMs <= latestMs;
    }

    /// Runs the frame that has begun, unless it waits or is rejected. Returns why it is rejected, or null.
    @Nullable
    String run(Runnable call) {
        if (frame.isRehearsal) {
            return null; // It has no true time or cause to be known by, and may be one that never ends.
        }
        InputId id = idOfFrame();
        Decision decision = rejected.get(id);
        if (decision != null) {
            decision.metBy = new WeakReference<>(frame.cells.bin());
            return frame.refuse(RejectReason.BROKE_JOB, decision.reason);
        }
        Suspect suspect = waiting.get(id);
        if (suspect == null) {
            return meet(id, call);
        }
        if (!suspect.isRetryDue || !frame.guard.takeTurn()) {
            return holdUp(suspect);
        }
        Failure failure = retry(suspect, call);
        if (!frame.isCold && !awaitsSchema(failure)) {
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
        String rejection = judge(frame.guard.run(call), call);
        if (stuck != null && !frame.isCold) {
            passed.add(id);
        }
        return rejection;
    }

    /// A stuck input waits for its cold cells, since it may have hung in a loop that catches what abandons a call.
    private @Nullable Failure retry(Suspect suspect, Runnable call) {
        attemptUnderWay = suspect.attempt;
        frame.waitsForCells = suspect.isStuck();
        try (LoneTry _ = suspect.isStuck() ? LoneTry.begin(frame.guard) : null) {
            if (suspect.isStuck()) {
                frame.guard.noteEarlierTasks();
            }
            return Failure.ofGenerous(suspect.retryTime, frame.guard, afresh(call));
        } finally {
            frame.waitsForCells = false;
            attemptUnderWay = 0;
            frame.guard.endTurn();
        }
    }

    /// Takes what the frame's first call threw, or null. Returns why it is rejected, or null.
    @Nullable
    String judge(@Nullable Throwable thrown, Runnable call) {
        if (thrown instanceof LimitExceeded || thrown instanceof OutOfMemoryError) {
            frame.release();
            if (frame.isRehearsal) {
                watch(binOfFrame(), frame.timeMs + UNREHEARSED_MS);
            }
        }
        boolean counts = thrown != null && !frame.isCold && !frame.isRehearsal && frame.failure == null;
        return conclude(counts ? Failure.of(thrown, frame.guard, afresh(call)) : null);
    }

    private Runnable afresh(Runnable call) {
        return () -> {
            frame.undo();
            call.run();
        };
    }

    private @Nullable String conclude(@Nullable Failure failure) {
        if (frame.failure != null) {
            throw frame.failure;
        }
        if (failure == null || frame.isCold) {
            return null;
        }
        if (failure.kind() == Failure.Kind.CERTAIN) {
            return failure.reason();
        }
        if (awaitsSchema(failure)) {
            frame.isCold = true;
            return null;
        }
        frame.release();
        hasNew = true;
        wasCheap = failure.kind() == Failure.Kind.LIKELY
                && !(failure.thrown() instanceof LimitExceeded || failure.thrown() instanceof VirtualMachineError);
        Suspect suspect = waiting.computeIfAbsent(idOfFrame(), _ -> suspectOfFrame(cause.toArray(), failure));
        passed.remove(suspect.id);
        suspect.failure = failure;
        watch(suspect.bin, frame.timeMs);
        return holdUp(suspect);
    }

    /// Such a call counts as cold, and so uses up no try.
    private static boolean awaitsSchema(@Nullable Failure failure) {
        return failure != null && failure.kind() != Failure.Kind.CERTAIN && SchemaAwaited.isIn(failure.thrown());
    }

    private Suspect suspectOfFrame(byte[] itsCause, Failure failure) {
        InputId id = InputId.of(frame.timeMs, itsCause);
        return new Suspect(
                stage.index(), binOfFrame(), id, itsCause, frame.keyBytes.toArray(), frame.isOfAgenda, failure);
    }

    /// An input that is passing its key's timers or rows waits for its turn, since they must be decided before it.
    private @Nullable String holdUp(Suspect suspect) {
        if (!frame.ignoresTimers && !frame.passesRows) {
            suspect.metBy = frame.cells.bin();
        }
        frame.ignoresTimers = false;
        frame.isCold = true;
        return null;
    }

    private InputId idOfFrame() {
        cause.truncate(0);
        frame.cause.accept(cause);
        return InputId.of(frame.timeMs, cause.toArray());
    }

    private int binOfFrame() {
        Slice key = frame.keyBytes;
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

    /// The call that has hung, if it is in this lane's frame. It only reads, since another thread may call it.
    public @Nullable Running describe(Failure hang) {
        long call = frame.call;
        if (!frame.guard.isIn(call)) {
            return null;
        }
        Suspect input = null;
        if (!frame.isRehearsal && !frame.isInspection) {
            ByteWriter itsCause = new ByteWriter();
            frame.cause.accept(itsCause);
            input = suspectOfFrame(itsCause.toArray(), hang);
        }
        Running running = new Running(binOfFrame(), frame.timeMs, input, attemptUnderWay);
        return frame.guard.isIn(call) ? running : null;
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
