package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Applies one lane's records, and the timers that they make due, to its bins.
///
/// A call that meets a cold cell changes nothing and says so. The caller makes it again later.
public final class BinRunner {
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);
    private static final int REHEARSED_ENTRIES = 256;
    /// Sorting an entry costs about this much less than applying it.
    private static final int SORTED_PER_ITEM = 4;
    /// The same for a timer whose outcome is known.
    private static final int KNOWN_PER_ITEM = 3;

    private final LaneId lane;
    private final Stage stage;
    private final Programs programs;
    private final Step step;
    private final Signer signer;
    private final int forwardChannel;
    private final Stage home;

    private final Output output = new Output();
    private final Entries entry = new Entries();
    private final ByteWriter scratch = new ByteWriter();
    private final ByteReader in = new ByteReader();
    private final Slice cell = new Slice();
    private final Slice content = new Slice();
    private final Consumer<ByteWriter> eventCause;
    private final Consumer<ByteWriter> entryCause = entry.cause::copyTo;
    /// The offset of the lane's record in hand.
    private long offset;

    private byte[] rehearsedFrom = {};
    /// Takes the output of a timer that runs ahead of its turn.
    private @Nullable ByteWriter postponed;

    public BinRunner(Layout layout, LaneId lane, Signer signer) {
        this.lane = lane;
        this.stage = layout.stage(lane.stage());
        this.programs = new Programs(layout, stage);
        this.step = programs.step;
        this.signer = signer;
        this.forwardChannel = stage.channels().size() - 1;
        this.home = stage.channels().getLast() instanceof Channel.Forward(int to) ? layout.stage(to) : stage;
        this.eventCause = out -> Entries.writeEventCause(out, lane, offset);
    }

    /// Throws [IllegalArgumentException] if a runner could not be made for one of a job's stages.
    public static void check(Layout layout) {
        layout.stages().forEach(stage -> new Programs(layout, stage));
    }

    public boolean hasVersion(int number) {
        return programs.has(number);
    }

    /// Has a later version, with the same stages and channels, run the events and timers from its time on.
    public void addVersion(JobVersion version, Layout layout) {
        programs.add(version.number(), version.fromMs(), layout);
    }

    /// The bin that handles a record other than a control record.
    public int binOf(Slice key) {
        if (stage.kind() == Stage.Kind.BRIDGE || isKeyless(key)) {
            return Stage.HOUSEKEEPING_BIN;
        }
        int hash = KeyHash.of(key.array(), key.offset(), key.length());
        return stage.laneOf(hash) == lane.index() ? stage.binOf(hash) : Stage.HOUSEKEEPING_BIN;
    }

    private static boolean isKeyless(Slice key) {
        return key.length() <= 0;
    }

    /// Applies a record to the bin that [#binOf] gave, at the lane's time. Returns false if a cell is cold.
    public boolean apply(Bin bin, int number, LogRecord record, long timeMs) {
        offset = record.offset();
        Slice key = record.key();
        if (isKeyless(key)) {
            reject(bin, timeMs, key, record.value(), "the key is null or empty");
        } else if (stage.kind() == Stage.Kind.EXCHANGE) {
            buffer(bin, record, timeMs);
        } else if (number == Stage.HOUSEKEEPING_BIN && !homeOf(key).equals(lane)) {
            forward(bin, record, timeMs);
        } else {
            return event(bin, record, timeMs, false);
        }
        return true;
    }

    /// Whether timers can produce for a channel. Only the other channels can run ahead of them.
    public boolean isTimed(int channel) {
        return programs.isTimed(channel);
    }

    /// Applies an event of a source although the bin has timers due, if that changes no channel's order. The key's own
    /// timers run first, and their output waits for their turn. Returns false if the event has to wait instead.
    public boolean applyAhead(Bin bin, LogRecord record, long timeMs) {
        Slice key = record.key();
        if (isKeyless(key) || !homeOf(key).equals(lane)) {
            return false;
        }
        if (!runEarly(bin, timerPrefix(key), timeMs)) {
            return false;
        }
        offset = record.offset();
        return event(bin, record, timeMs, true);
    }

    private byte[] timerPrefix(Slice key) {
        scratch.truncate(0);
        Entries.writeTimerPrefix(scratch, stage.index(), key);
        return scratch.toArray();
    }

    private boolean runEarly(Bin bin, byte[] prefix, long throughMs) {
        search:
        while (true) {
            bin.agenda.prepareThrough(throughMs);
            if (!bin.agenda.isPreparedThrough(throughMs)) {
                return false;
            }
            for (Moment moment : bin.agenda.through(throughMs, prefix)) {
                int timer = moment.firstWaiting(prefix);
                if (timer >= 0) {
                    ByteWriter kept = new ByteWriter();
                    postponed = kept;
                    boolean ran = fire(bin, moment, timer);
                    postponed = null;
                    if (!ran) {
                        return false;
                    }
                    moment.setOutcome(timer, new Outcome.Postponed(kept.toArray()));
                    continue search; // It may have set another that is due.
                }
            }
            return true;
        }
    }

    private boolean hasTimedOutput() {
        for (int i = 0; i < step.effects.outputs.size(); i++) {
            if (isTimed(step.effects.outputs.number(i))) {
                return true;
            }
        }
        return false;
    }

    private boolean event(Bin bin, LogRecord record, long timeMs, boolean aheadOfTimers) {
        Slice header = record.header(ORIGIN_HEADER);
        Origin origin = header == null ? null : Origin.read(header, signer, lane, record.key(), record.value());
        if (origin != null && !bin.isFirstCopy(origin)) {
            return true;
        }
        step.begin(bin.cells, timeMs, record.key());
        step.cause = eventCause;
        String rejection = programs.at(timeMs).runRecord(record.value());
        if ((aheadOfTimers && (rejection != null || hasTimedOutput())) || !finish(bin, rejection, record.value())) {
            return false;
        }
        if (origin != null) {
            bin.noteCopy(origin);
        }
        return true;
    }

    private LaneId homeOf(Slice key) {
        return new LaneId(home.index(), home.laneOf(KeyHash.of(key.array(), key.offset(), key.length())));
    }

    private void forward(Bin bin, LogRecord record, long timeMs) {
        Slice key = record.key();
        Slice value = record.value();
        step.begin(bin.cells, timeMs, key);
        String rejection =
                stage.kind() == Stage.Kind.SOURCE ? programs.at(timeMs).checkKey() : null;
        if (rejection == null && key.length() + value.length() > Topic.MAX_FORWARD_BYTES) {
            rejection = "too large to forward to " + home.topic();
        }
        if (rejection != null) {
            reject(bin, timeMs, key, value, rejection);
            return;
        }
        new Origin(lane, offset).write(scratch, signer, homeOf(key), key, value);
        output.note.set(scratch);
        produceCopy(bin, forwardChannel, timeMs, key, value);
    }

    /// Keeps a record of an exchange until the frontier passes it. One that it has passed already is a repeat.
    private void buffer(Bin bin, LogRecord record, long frontierMs) {
        long timeMs;
        try {
            in.reset(record.value());
            Objects.checkIndex(in.getByte() - Program.EXCHANGE_VERSION, 1);
            timeMs = in.getVarint();
            Objects.checkIndex(0, in.getSized(cell).length());
            in.getBytes(in.remaining(), content);
        } catch (IndexOutOfBoundsException e) {
            reject(
                    bin,
                    frontierMs,
                    record.key(),
                    record.value(),
                    "not a record that Tidewater wrote to " + stage.topic());
            return;
        }
        if (timeMs >= frontierMs) {
            scratch.truncate(0);
            Entries.writeRecord(scratch, cell, record.key(), content);
            bin.agenda.add(timeMs, scratch.toArray());
        }
    }

    /// Applies up to `limit` of the timers and records that wait for [Bin#nextTurn], which the record at
    /// `laneOffset` has made due. Returns the work done, in items, which is 0 only if a cell is cold.
    public int applyDue(Bin bin, long laneOffset, int limit) {
        offset = laneOffset;
        int sorted = Math.ceilDiv(bin.agenda.prepareFirst(), SORTED_PER_ITEM);
        Moment moment = bin.agenda.first();
        if (moment == null) {
            return sorted;
        }
        int done = 0;
        int cost = 0;
        while (done < moment.size() && cost / KNOWN_PER_ITEM < limit) {
            Outcome known = moment.outcome(done);
            if (known instanceof Outcome.Postponed(byte[] early)) {
                producePostponed(bin, moment.timeMs, early);
            } else if (!fire(bin, moment, done)) {
                if (done == 0) {
                    rehearse(bin, moment.timeMs, moment.rest().subList(0, Math.min(moment.size(), REHEARSED_ENTRIES)));
                }
                break;
            }
            cost += known == null ? KNOWN_PER_ITEM : 1;
            byte[] applied = moment.entry(done);
            do {
                done++;
            } while (done < moment.size() && Entries.isRepeat(applied, moment.entry(done)));
        }
        bin.agenda.remove(moment, done);
        return Math.ceilDiv(cost, KNOWN_PER_ITEM);
    }

    /// Applies one entry of a moment. Returns false if a cell is cold.
    private boolean fire(Bin bin, Moment moment, int index) {
        if (moment.outcome(index) instanceof Outcome.Forecast forecast
                && forecast.holdsFor(programs.at(moment.timeMs))) {
            entry.read(moment.entry(index));
            step.begin(bin.cells, moment.timeMs, entry.key);
            forecast.copyTo(step.effects);
            commit(bin, step.effects);
            return true;
        }
        return finish(bin, run(bin, moment.timeMs, moment.entry(index)), entry.value);
    }

    /// Runs about `limit` of a source's timers for a time that is not yet due, to no effect, and keeps what they would
    /// do. That also fetches their cold cells. Returns the work done, in items, which is 0 if there is no more.
    public int forecast(Bin bin, long timeMs, int limit) {
        int done = Math.ceilDiv(bin.prepareThrough(timeMs), SORTED_PER_ITEM);
        Moment moment = bin.agenda.isPreparedThrough(timeMs) ? bin.agenda.timersAt(timeMs) : null;
        for (int index; moment != null && done < limit && (index = bin.agenda.forecasts.nextIn(moment)) >= 0; done++) {
            if (run(bin, timeMs, moment.entry(index)) == null && !step.isCold) {
                bin.agenda.forecasts.add(
                        moment, index, new Outcome.Forecast(programs.at(timeMs), step.effects, scratch));
            }
        }
        return done;
    }

    private void producePostponed(Bin bin, long timeMs, byte[] kept) {
        for (in.reset(kept, 0, kept.length); in.remaining() > 0; ) {
            output.readContent(in);
            produce(bin, output.channel, timeMs);
        }
    }

    private @Nullable String run(Bin bin, long timeMs, byte[] due) {
        entry.read(due);
        step.begin(bin.cells, timeMs, entry.key);
        step.cause = entryCause;
        Program program = programs.at(timeMs);
        return Entries.isTimer(due) ? program.runTimer(entry.node, entry.tag) : program.runRecord(entry.value);
    }

    private void rehearse(Bin bin, long timeMs, List<byte[]> entries) {
        if (Arrays.equals(rehearsedFrom, entries.getFirst())) {
            return;
        }
        rehearsedFrom = entries.getFirst();
        step.isRehearsal = true;
        entries.forEach(due -> run(bin, timeMs, due));
        step.isRehearsal = false;
    }

    /// Runs a later event to no effect, so that the cold cells which it needs are fetched beside the others.
    public void rehearse(Bin bin, LogRecord record, long timeMs) {
        if (stage.kind() == Stage.Kind.SOURCE && !isKeyless(record.key())) {
            step.isRehearsal = true;
            step.begin(bin.cells, timeMs, record.key());
            programs.at(timeMs).runRecord(record.value());
            step.isRehearsal = false;
        }
    }

    /// A key's value states as text, or null if a cell is cold.
    public @Nullable Map<String, String> describe(Bin bin, Slice key, long timeMs) {
        step.begin(bin.cells, 0, key);
        Map<String, String> values = programs.at(timeMs).describe();
        return step.isCold ? null : values;
    }

    /// Commits the step that has just run, or rejects its input. Returns false if it met a cold cell.
    private boolean finish(Bin bin, @Nullable String rejection, Slice input) {
        if (step.isCold) {
            return false;
        }
        if (rejection == null) {
            if (step.timeMs < bin.agenda.forecasts.timeMs()) {
                bin.agenda.forecasts.makeVoid(timerPrefix(step.keyBytes));
            }
            commit(bin, step.effects);
        } else {
            reject(bin, step.timeMs, step.keyBytes, input, rejection);
        }
        return true;
    }

    private void commit(Bin bin, Effects effects) {
        for (int i = 0; i < effects.cells.size(); i++) {
            if (effects.cells.number(i) == Step.REMOVE) {
                bin.cells.remove(effects.cells.key(i, cell));
            } else {
                bin.cells.put(effects.cells.key(i, cell), effects.cells.value(i, content));
            }
        }
        for (int i = 0; i < effects.timers.size(); i++) {
            bin.agenda.add(effects.timers.get(i).timeMs(), effects.timers.get(i).entry());
        }
        output.note.set(scratch.array(), 0, -1);
        for (int i = 0; i < effects.outputs.size(); i++) {
            effects.outputs.key(i, output.key);
            effects.outputs.value(i, output.value);
            produce(bin, effects.outputs.number(i), step.timeMs);
        }
    }

    /// Only a compressed input can be too large for the rejects. It is cut short, and the reason says where it is.
    private void reject(Bin bin, long timeMs, Slice key, Slice value, String reason) {
        int keyLength = Math.min(key.length(), Graph.MAX_RECORD_BYTES);
        int valueLength = Math.min(value.length(), Graph.MAX_RECORD_BYTES - Math.max(keyLength, 0));
        boolean whole = keyLength == key.length() && valueLength == value.length();
        byte[] note = (whole
                        ? reason
                        : reason + " (cut short; see offset " + offset + " of " + stage.partition(lane.index()) + ")")
                .getBytes(UTF_8);
        output.note.set(note, 0, note.length);
        produceCopy(
                bin,
                Stage.REJECTS,
                timeMs,
                cell.set(key.array(), key.offset(), keyLength),
                content.set(value.array(), value.offset(), valueLength));
    }

    private void produceCopy(Bin bin, int channel, long timeMs, Slice key, Slice value) {
        output.key.set(key.array(), key.offset(), key.length());
        output.value.set(value.array(), value.offset(), value.length());
        produce(bin, channel, timeMs);
    }

    private void produce(Bin bin, int channel, long timeMs) {
        output.channel = channel;
        output.timeMs = timeMs;
        output.offset = offset;
        if (postponed == null) {
            bin.produce(output);
        } else {
            output.writeContent(postponed);
        }
    }
}
