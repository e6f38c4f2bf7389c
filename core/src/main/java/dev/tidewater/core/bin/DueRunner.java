package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Decides when each of an agenda's entries runs, and when its output is produced. Output always keeps its turn, but a
/// timer may run earlier, for an event that passes it, or later, if its output was forecast.
final class DueRunner {
    private static final int REHEARSED_ENTRIES = 256;
    /// Sorting an entry, or producing output that is known, costs about this much less than running one.
    private static final int LIGHT_PER_ITEM = 4;

    private final Programs programs;
    private final Step step;
    private final Committer committer;
    private final Entries entry = new Entries();
    private final Consumer<ByteWriter> entryCause = entry.cause::copyTo;
    private final ByteWriter kept = new ByteWriter();
    private final ByteReader in = new ByteReader();
    private byte[] rehearsedFrom = {};

    DueRunner(Programs programs, Committer committer) {
        this.programs = programs;
        this.step = programs.step;
        this.committer = committer;
    }

    /// See [BinRunner#applyDue].
    int apply(Bin bin, int limit) {
        int light = bin.agenda.prepareFirst();
        Moment moment = bin.agenda.first();
        if (moment != null) {
            Forecasts forecasts = bin.agenda.forecasts;
            boolean isForecast = forecasts.timeMs() == moment.timeMs;
            light = isForecast && !forecasts.isInSecondTurn()
                    ? produceAhead(bin, moment, limit)
                    : applyInTurn(bin, moment, isForecast, limit);
        }
        return Math.ceilDiv(light, LIGHT_PER_ITEM);
    }

    private int applyInTurn(Bin bin, Moment moment, boolean isProduced, int limit) {
        int done = 0;
        int light = 0;
        for (; done < moment.size() && light / LIGHT_PER_ITEM < limit; done = moment.afterRepeats(done)) {
            if (moment.outcome(done) instanceof Outcome.Ran(byte[] output)) {
                light++;
                if (!isProduced) {
                    produce(bin, moment, output);
                }
            } else if (fire(bin, moment, moment.place(done), isProduced ? kept : null)) {
                light += LIGHT_PER_ITEM;
            } else {
                rehearseIfFirst(bin, moment, done, light);
                break;
            }
        }
        bin.agenda.remove(moment, done);
        return light;
    }

    /// Touches no cell, and no entry, of a timer whose forecast stands.
    private int produceAhead(Bin bin, Moment moment, int limit) {
        Forecasts forecasts = bin.agenda.forecasts;
        Program program = programs.at(moment.timeMs);
        int light = 0;
        for (; forecasts.produced < moment.size() && light / LIGHT_PER_ITEM < limit; forecasts.produced++, light++) {
            int index = forecasts.produced;
            Outcome outcome = moment.outcome(index);
            if (outcome instanceof Outcome.Forecast forecast && forecast.holdsFor(program)) {
                produce(bin, moment, forecast.output);
            } else if (outcome instanceof Outcome.Ran(byte[] output)) {
                produce(bin, moment, output);
            } else if (index == 0 || !Entries.isRepeat(moment.entry(index - 1), moment.entry(index))) {
                if (!fire(bin, moment, moment.place(index), null)) {
                    rehearseIfFirst(bin, moment, index, light);
                    break;
                }
                moment.setOutcomeIn(moment.place(index), Outcome.DONE);
                light += LIGHT_PER_ITEM - 1;
            }
        }
        return light;
    }

    /// Applies an entry. Its output is kept in `output`, if that is given. Returns false if a cell is cold.
    private boolean fire(Bin bin, Moment moment, long place, @Nullable ByteWriter output) {
        kept.truncate(0);
        return committer.finish(bin, run(bin, moment.timeMs, moment.entryIn(place)), entry.value, output);
    }

    /// Returns why the entry is rejected, or null. Nothing reaches the bin yet.
    private @Nullable String run(Bin bin, long timeMs, Slice due) {
        entry.read(due);
        step.begin(bin.cells, timeMs, entry.key);
        step.cause = entryCause;
        Program program = programs.at(timeMs);
        return Entries.isTimer(due) ? program.runTimer(entry.node, entry.tag) : program.runRecord(entry.value);
    }

    private void rehearseEntry(Bin bin, long timeMs, Slice due) {
        step.isRehearsal = true;
        run(bin, timeMs, due);
        step.isRehearsal = false;
    }

    private void produce(Bin bin, Moment moment, byte[] output) {
        for (in.reset(output, 0, output.length); in.remaining() > 0; ) {
            committer.produceKept(bin, moment.timeMs, in);
        }
    }

    /// Has the cold cells of the next entries fetched together, once nothing else can be done.
    private void rehearseIfFirst(Bin bin, Moment moment, int index, int workDone) {
        if (workDone == 0 && Entries.compare(Slice.of(rehearsedFrom), moment.entry(index)) != 0) {
            rehearsedFrom = moment.entry(index).toArray();
            for (int next = index; next < Math.min(moment.size(), index + REHEARSED_ENTRIES); next++) {
                rehearseEntry(bin, moment.timeMs, moment.entry(next));
            }
        }
    }

    /// See [BinRunner#rehearseDue].
    int rehearse(Bin bin, long throughMs, int limit) {
        int done = 0;
        for (Moment moment : bin.agenda.between(0, throughMs)) {
            for (int index = 0; index < moment.size() && done < limit; index++, done++) {
                rehearseEntry(bin, moment.timeMs, moment.entry(index));
            }
        }
        return done;
    }

    /// Runs the timers up to `throughMs` that start with `prefix`, and keeps their output. Returns whether all have
    /// run.
    boolean runEarly(Bin bin, Slice prefix, long throughMs) {
        search:
        while (true) {
            bin.agenda.prepareThrough(throughMs);
            if (!bin.agenda.isPreparedThrough(throughMs)) {
                return false;
            }
            for (Moment moment : bin.agenda.through(throughMs, prefix)) {
                long timer = moment.firstWaiting(prefix);
                if (timer >= 0) {
                    if (!fire(bin, moment, timer, kept)) {
                        return false;
                    }
                    moment.setOutcomeIn(timer, new Outcome.Ran(kept.toArray()));
                    continue search; // It may have set another that is due.
                }
            }
            return true;
        }
    }

    /// See [BinRunner#forecast].
    int forecast(Bin bin, long timeMs, int limit) {
        int done = Math.ceilDiv(bin.prepareThrough(timeMs), LIGHT_PER_ITEM);
        Moment moment = bin.agenda.isPreparedThrough(timeMs) ? bin.agenda.timersAt(timeMs) : null;
        for (int index; moment != null && done < limit && (index = bin.agenda.forecasts.nextIn(moment)) >= 0; done++) {
            if (run(bin, timeMs, moment.entry(index)) == null && !step.isCold) {
                kept.truncate(0);
                committer.produceOutputs(bin, kept);
                bin.agenda.forecasts.add(moment, index, new Outcome.Forecast(programs.at(timeMs), kept.toArray()));
            }
        }
        return done;
    }
}
