package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState.Lookup;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.internal.graph.Graph;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Decides when each of an agenda's entries runs, and when its output is produced. Output always keeps its turn, but a
/// timer may run earlier, for an event that passes it.
final class DueRunner {
    private interface Visitor {
        /// Job code may run only for a key's first entry, since the next would miss what that changes.
        void visit(Moment moment, int index, boolean isFirstOfKey);
    }

    private static final int REHEARSED_ENTRIES = 256;
    private static final int EARLY_AT_ONCE = 64;
    /// Sorting an entry, or producing output that is known, costs about this much less than running one.
    private static final int LIGHT_PER_ITEM = 4;

    private final int stage;
    private final Programs programs;
    private final Frame frame;
    private final Committer committer;
    final WindowCloser closer;
    private final Entries entry = new Entries();
    private final Consumer<ByteWriter> entryCause = entry.cause::copyTo;
    private final Slice queued = new Slice();
    private final ByteWriter kept = new ByteWriter();
    private final ByteReader in = new ByteReader();
    private byte[] rehearsedFrom = {};
    private int rehearsals;
    private int coldRehearsals;

    DueRunner(int stage, Programs programs, Committer committer) {
        this.closer = new WindowCloser(stage, programs, committer);
        this.stage = stage;
        this.programs = programs;
        this.frame = programs.frame;
        this.committer = committer;
    }

    /// See [Buffers].
    void trim() {
        Buffers.trim(kept);
        Buffers.trim(queued);
        Buffers.trim(entry.cause);
        Buffers.trim(entry.key);
        Buffers.trim(entry.value);
    }

    /// See [BinRunner#addNextKeys].
    int addNextKeys(Bin bin, long throughMs, int[] keyHashes, int from) {
        if (bin.agenda.isQueueFirst()) {
            return bin.agenda.addQueuedKeys(throughMs, entry, keyHashes, from);
        }
        Moment moment = bin.agenda.next();
        int count = from;
        for (int index = 0; moment != null && index < moment.size() && count < keyHashes.length; index++) {
            entry.read(moment.entry(index));
            keyHashes[count++] = entry.keyHash();
        }
        return count;
    }

    /// See [BinRunner#applyDue].
    int apply(Bin bin, long throughMs, int limit, BooleanSupplier hasTime) {
        return isQueueDue(bin, throughMs)
                ? applyQueued(bin, throughMs, limit, hasTime)
                : Math.ceilDiv(applyNext(bin, limit, hasTime), LIGHT_PER_ITEM);
    }

    private static boolean isQueueDue(Bin bin, long throughMs) {
        return bin.agenda.isQueueFirst()
                && bin.agenda.nextMs() <= throughMs
                && bin.agenda.nextTurn() < bin.windows.nextTurn();
    }

    /// An event that has to wait leaves the queue, with the others of its time, so that they can be rehearsed.
    private int applyQueued(Bin bin, long throughMs, int limit, BooleanSupplier hasTime) {
        int items = 0;
        do {
            if (!fire(bin, bin.agenda.nextMs(), bin.agenda.firstQueued(queued), null)) {
                bin.agenda.unqueue(bin.agenda.nextTurn());
                break;
            }
            bin.agenda.removeQueued(queued);
            items += committer.items();
        } while (items < limit && isQueueDue(bin, throughMs) && hasTime.getAsBoolean());
        return items;
    }

    private int applyNext(Bin bin, int limit, BooleanSupplier hasTime) {
        if (bin.windows.nextTurn() < bin.agenda.nextTurn()) {
            return closeRows(bin, null, limit, hasTime);
        }
        long turn = bin.agenda.nextTurn(); // A page may turn out to begin with a later one.
        int light = bin.agenda.prepareFirst(programs.at(Turn.timeMs(turn)).recordOrder);
        Moment moment = bin.agenda.first();
        if (moment == null || turn < bin.agenda.nextTurn()) {
            return light;
        }
        if (bin.windows.nextTurn() == bin.agenda.nextTurn()
                && (!bin.windows.isSorted() || closer.hasRowBefore(bin, moment.entry(0)))) {
            return closeRows(bin, moment.entry(0), limit, hasTime);
        }
        return isInOrder(moment) ? applyInTurn(bin, moment, limit, hasTime) : light + 1;
    }

    private boolean isInOrder(Moment moment) {
        return moment.isSorted() && moment.arrange(programs.at(moment.timeMs).recordOrder);
    }

    private int closeRows(Bin bin, @Nullable Slice nextTimer, int limit, BooleanSupplier hasTime) {
        return bin.windows.isSorted()
                ? closer.close(bin, nextTimer, limit, hasTime) * LIGHT_PER_ITEM
                : Math.ceilDiv(bin.windows.sortStep(), LIGHT_PER_ITEM);
    }

    private int applyInTurn(Bin bin, Moment moment, int limit, BooleanSupplier hasTime) {
        int done = 0;
        int light = 0;
        for (boolean mayGoOn = true;
                mayGoOn && done < moment.size() && light / LIGHT_PER_ITEM < limit;
                done = moment.afterRepeats(done)) {
            if (closer.hasRowBefore(bin, moment.entry(done))) {
                break;
            }
            byte[] output = moment.earlyOutput(done);
            Lookup total = findCover(bin, moment, done);
            if (output != null) {
                light++;
                produce(bin, moment, output);
                bin.agenda.dropEarlyOutput(moment, done);
            } else if (total == Lookup.FOUND) {
                light++;
            } else if (total == Lookup.ABSENT && fire(bin, moment.timeMs, moment.entry(done), null)) {
                light += LIGHT_PER_ITEM * committer.items();
                coverIfTotal(bin, moment);
                mayGoOn = hasTime.getAsBoolean();
            } else {
                rehearseIfStuck(bin, moment, light, hasTime);
                break;
            }
        }
        bin.agenda.remove(moment, done);
        return light;
    }

    private Lookup findCover(Bin bin, Moment moment, int index) {
        BoundedCover cover = bin.agenda.coverAt(moment.timeMs);
        if (cover == null) {
            return Lookup.ABSENT;
        }
        entry.read(moment.entry(index));
        return cover.find(entry);
    }

    /// For the entry that has just been applied, or rejected.
    private void coverIfTotal(Bin bin, Moment moment) {
        if (Block.isIn(entry.cause)) {
            bin.agenda.addToCover(entry, programs.at(moment.timeMs).layout);
        }
    }

    /// Applies an entry. Its output is kept in `output`, if that is given. Returns false if a cell is cold.
    private boolean fire(Bin bin, long timeMs, Slice due, @Nullable ByteWriter output) {
        kept.truncate(0);
        begin(bin, timeMs, due);
        if (Entries.isTimer(due)) {
            return committer.finishTimer(bin, run(due), entry.value, output);
        }
        if (programs.at(timeMs).awaitsSource) {
            ByteWriter later = new ByteWriter();
            Entries.writeRecord(later, entry.cause, entry.key, entry.value, entry.envelope(timeMs));
            bin.agenda.add(Graph.endOfWaitMs(timeMs + 1), new Slice().set(later));
            return true;
        }
        frame.beginHabit(stage);
        boolean isDone = committer.finish(bin, run(due), entry.value, output);
        frame.prefetcher.endKey();
        bin.awaitedRecords += isDone ? 1 : 0;
        return isDone;
    }

    /// Returns why the entry is rejected, or null. Nothing reaches the bin yet.
    private @Nullable String run(Bin bin, long timeMs, Slice due) {
        begin(bin, timeMs, due);
        return run(due);
    }

    private @Nullable String run(Slice due) {
        Program program = programs.at(frame.timeMs);
        if (Entries.isTimer(due)) {
            return program.runTimer(entry.node, entry.tag);
        }
        if (program.readsEnvelopes) {
            frame.envelope = entry.envelope(frame.timeMs);
        }
        return Block.isIn(entry.cause) ? program.runTotal(entry.value) : program.runRecord(entry.value);
    }

    private void begin(Bin bin, long timeMs, Slice due) {
        entry.read(due);
        frame.begin(bin, timeMs, entry.key);
        frame.setCause(entryCause);
        frame.isOfAgenda = true;
    }

    private void produce(Bin bin, Moment moment, byte[] output) {
        for (in.reset(output, 0, output.length); in.remaining() > 0; ) {
            committer.produceKept(bin, moment.timeMs, in);
        }
    }

    /// Has the cold cells of the next entries fetched together, once nothing else can be done.
    private void rehearseIfStuck(Bin bin, Moment moment, int workDone, BooleanSupplier hasTime) {
        if (workDone == 0 && Entries.compare(Slice.of(rehearsedFrom), moment.entry(0)) != 0) {
            rehearsedFrom = moment.entry(0).toArray();
            rehearse(bin, moment.timeMs, REHEARSED_ENTRIES, hasTime);
        }
    }

    /// See [BinRunner#rehearseDue].
    Rehearsed rehearse(Bin bin, long throughMs, int limit, BooleanSupplier hasTime) {
        if (!bin.cells.mayReadAhead()) {
            return new Rehearsed(0, 0, 0);
        }
        frame.isRehearsal = true;
        rehearsals = 0;
        long lastMs = programs.awaitRows(bin, throughMs) ? bin.windows.nextMs() - 1 : throughMs;
        coldRehearsals = bin.agenda.loadAhead(lastMs, limit) ? 0 : 1;
        int seen = visit(bin, lastMs, limit, (moment, index, isFirst) -> {
            if (!moment.isRehearsed(index) && hasTime.getAsBoolean()) {
                rehearse(bin, moment, index, isFirst);
            }
        });
        frame.isRehearsal = false;
        return new Rehearsed(seen, rehearsals, coldRehearsals);
    }

    /// An entry is rehearsed again and again until it has found all of its cells, and then no more.
    private void rehearse(Bin bin, Moment moment, int index, boolean isFirstOfKey) {
        Program program = programs.at(moment.timeMs);
        if (isFirstOfKey) {
            run(bin, moment.timeMs, moment.entry(index));
        } else if (Entries.isTimer(moment.entry(index)) && program.isOwnTimer(entry.node, entry.tag)) {
            begin(bin, moment.timeMs, moment.entry(index));
            program.rehearseOwnTimer(entry.node, entry.tag);
        } else {
            return;
        }
        rehearsals++;
        if (frame.isCold) {
            coldRehearsals++;
        } else {
            moment.setRehearsed(index);
        }
    }

    /// Runs each key's first entry or row to no effect.
    void runAhead(Bin bin, long throughMs, int limit, BooleanSupplier mayRun) {
        if (bin.windows.nextTurn() < bin.agenda.nextTurn() && bin.windows.nextMs() <= throughMs) {
            closer.runAhead(bin, limit, mayRun);
        }
        visit(bin, Math.min(throughMs, bin.windows.nextMs() - 1), limit, (moment, index, isFirst) -> {
            if (isFirst && mayRun.getAsBoolean()) {
                run(bin, moment.timeMs, moment.entry(index));
            }
        });
    }

    /// Reads each entry that has yet to run into [#entry], and visits it. Returns how many it looked at.
    private int visit(Bin bin, long throughMs, int limit, Visitor visitor) {
        Set<Integer> keys = new HashSet<>();
        int done = 0;
        for (Moment moment : bin.agenda.whole(throughMs)) {
            moment.sortStep();
            boolean isInOrder = isInOrder(moment);
            for (int index = 0; isInOrder && index < moment.size() && done < limit; index++, done++) {
                if (moment.earlyOutput(index) == null && findCover(bin, moment, index) == Lookup.ABSENT) {
                    entry.read(moment.entry(index));
                    visitor.visit(moment, index, keys.add(entry.keyHash()));
                }
            }
            if (!isInOrder || done == limit) {
                break;
            }
        }
        return done;
    }

    /// Runs the timers up to `throughMs` that start with `prefix`, and keeps their output. Returns whether all have
    /// run. It runs only a few at a time, since the thread does nothing else meanwhile, and none while the budget
    /// has no room for their output.
    boolean runEarly(Bin bin, Slice prefix, long throughMs) {
        for (int left = EARLY_AT_ONCE; isPrepared(bin, throughMs); left--) {
            Moment moment = firstWith(bin, prefix, throughMs);
            if (moment == null) {
                return true;
            }
            if (left == 0 || !bin.agenda.hasRoomForEarlyOutput()) {
                return false;
            }
            long timer = moment.firstWaiting(prefix);
            frame.passesRows = bin.windows.nextMs() <= moment.timeMs;
            try {
                if (!fire(bin, moment.timeMs, moment.entryIn(timer), kept)) {
                    return false;
                }
            } finally {
                frame.passesRows = false;
            }
            bin.agenda.keepEarlyOutput(moment, timer, kept.toArray());
        }
        return false;
    }

    /// Whether it is known that no timer up to `throughMs` starts with `prefix` and has yet to run.
    boolean hasRunAll(Bin bin, Slice prefix, long throughMs) {
        return isPrepared(bin, throughMs) && firstWith(bin, prefix, throughMs) == null;
    }

    private boolean isPrepared(Bin bin, long throughMs) {
        bin.agenda.prepareThrough(throughMs);
        return !programs.awaitRows(bin, throughMs) && bin.agenda.isPreparedThrough(throughMs);
    }

    private static @Nullable Moment firstWith(Bin bin, Slice prefix, long throughMs) {
        for (Moment moment : bin.agenda.through(throughMs, prefix)) {
            if (moment.firstWaiting(prefix) >= 0) {
                return moment;
            }
        }
        return null;
    }
}
