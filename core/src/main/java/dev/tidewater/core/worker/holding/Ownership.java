package dev.tidewater.core.worker.holding;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.model.Stage;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/// A started tenure of one bin, as its writer sees it: how far each channel has been sent, and where to stop.
///
/// It outlives any reloading of the bin, so a generation never sends a record twice.
public final class Ownership {
    private static final long OPEN_ENDED = Long.MAX_VALUE;

    public final int generation;
    private final Cut inherited;
    private final long[] next;
    private final int[] digests;
    /// A bridged topic can lose records between two readings, so a bin's counts say nothing about what has been sent.
    /// Forwards are all sent again from the checkpoint on, and their receivers drop the repeats. Rejects are told
    /// apart by their offsets.
    private final boolean isBridge;
    /// See [Cut#rejectsFrom].
    private long rejectsFrom;
    /// The latest of the tenure's start and the time of all that it has sent.
    private long timeMs;
    /// The time of the latest output or frontier that it has sent itself, or 0 if it is known to have sent all before
    /// that.
    private long sentMs;
    /// The latest frontier that it has reported for an exchange. That counts on all before it, as output does.
    private long reportedMs;
    /// Output from this time on is the successor's.
    private long endMs = OPEN_ENDED;

    private boolean stopped;
    private boolean diverged;
    /// Whether it has stopped short of its copy's frontier, whose time it then must not claim.
    private boolean isSilent;
    private boolean handingOff;

    public Ownership(int generation, Cut start, boolean isBridge) {
        this.isBridge = isBridge;
        this.generation = generation;
        this.inherited = start;
        this.next = start.ordinals().stream().mapToLong(Long::longValue).toArray();
        this.digests = start.digests().stream()
                .mapToInt(digest -> isBridge ? 0 : digest)
                .toArray();
        this.timeMs = start.timeMs();
        this.rejectsFrom = start.rejectsFrom();
    }

    /// Sends no more, because its copy differs from what was sent, or has not been found to agree.
    public void silence(boolean hasDiverged) {
        diverged = hasDiverged;
        isSilent = true;
        stopped = true;
    }

    /// Whether output of this time belongs to the tenure.
    boolean includes(long outputMs) {
        return !stopped && outputMs < endMs;
    }

    /// The same, and no earlier tenure, mark or checkpoint has had a part of it.
    boolean includesAll(long outputMs) {
        return includes(outputMs) && inherited.timeMs() < outputMs;
    }

    /// Notes an output that belongs to the tenure, and returns whether it still has to be sent.
    boolean claim(Output output) {
        int channel = output.channel;
        if (isBridge) {
            if (channel == Stage.REJECTS && !renumber(output)) {
                return false;
            }
        } else if (output.ordinal < next[channel]) {
            if (output.ordinal == next[channel] - 1 && digests[channel] != 0 && digests[channel] != output.digest) {
                silence(true);
            }
            return false;
        }
        next[channel] = Math.max(next[channel], output.ordinal + 1);
        digests[channel] = isBridge ? 0 : output.digest;
        timeMs = Math.max(timeMs, output.timeMs);
        sentMs = Math.max(sentMs, output.timeMs);
        return true;
    }

    /// Notes a frontier that is to be reported. The leader may append it at any time, so no release may lie before it.
    public void onReported(long frontierMs) {
        if (frontierMs > reportedMs) {
            reportedMs = frontierMs;
            sentMs = Math.max(sentMs, frontierMs);
        }
    }

    public long reportedMs() {
        return reportedMs;
    }

    /// Has a bridge's reject follow those that have been sent, unless it is one of them. Returns whether it is new.
    private boolean renumber(Output reject) {
        if (!isPastSentRejects(reject.offset, reject.ordinal, reject.timeMs)) {
            return false;
        }
        reject.ordinal = rejectsBefore(reject.ordinal);
        reject.timeMs = Math.max(reject.timeMs, timeMs);
        rejectsFrom = reject.offset + 1;
        return true;
    }

    /// Whether a bridge's bin, with so many rejects counted before this offset and time, has passed all that were sent.
    /// While no offset is known, it has been loaded from the current checkpoint, whose count is true.
    private boolean isPastSentRejects(long offset, long counted, long atMs) {
        return rejectsFrom > 0 ? offset >= rejectsFrom : counted >= next[Stage.REJECTS] || atMs > inherited.timeMs();
    }

    /// How many rejects have been sent, once such a bin has passed them all.
    private long rejectsBefore(long counted) {
        return rejectsFrom > 0 ? next[Stage.REJECTS] : Math.max(next[Stage.REJECTS], counted);
    }

    /// Has a copy that [#isLevelWith] the tenure count the rejects that were really sent, for its checkpoint to keep.
    public void beforeCapture(Holding.Copy copy) {
        if (isBridge) {
            next[Stage.REJECTS] = rejectsBefore(copy.bin.produced(Stage.REJECTS));
            rejectsFrom = copy.cursor.position();
            copy.bin.setRejects(next[Stage.REJECTS]);
        }
    }

    /// Takes the counts of a copy that [#isLevelWith] the tenure. Those that it inherited may lack what a checkpoint
    /// covers, and no cut may lie before a mark, since followers drop the output in between.
    public void onMarked(Bin bin) {
        for (int channel = 0; channel < next.length; channel++) {
            next[channel] = bin.produced(channel);
            digests[channel] = bin.digest(channel);
        }
    }

    /// How many records a channel has been sent, in this tenure and the earlier ones.
    public long sent(int channel) {
        return next[channel];
    }

    /// No earlier than all that has been sent.
    public long timeMs() {
        return timeMs;
    }

    /// Where its sending begins, before it has sent anything.
    Cut start() {
        return cutAt(timeMs, channel -> isBridge ? 0 : next[channel]);
    }

    private Cut cutAt(long cutMs, IntToLongFunction ordinal) {
        return new Cut(
                cutMs,
                IntStream.range(0, next.length).mapToLong(ordinal).boxed().toList(),
                Arrays.stream(digests).boxed().toList(),
                inherited.witnesses().stream()
                        .filter(witness -> witness.count() > next[witness.channel()])
                        .toList(),
                inherited.sinkOffsets(),
                false,
                rejectsFrom);
    }

    /// Whether this copy of the bin computed other output than was sent. It then sends no more.
    public boolean hasDiverged() {
        return diverged;
    }

    /// Whether it may have left out some output between `frontierMs` and the latest that it has sent.
    boolean hasSentPast(long frontierMs) {
        return frontierMs < sentMs;
    }

    /// Notes how far a copy had come when it was dropped, which the next one cannot tell until it is as far.
    void onUnload(long frontierMs) {
        sentMs = hasSentPast(frontierMs) ? sentMs : 0;
    }

    public boolean isStopped() {
        return stopped;
    }

    /// Whether the bin has replayed all that has been sent, and has sent all that it has produced since.
    public boolean isLevelWith(Holding.Copy copy) {
        return hasReplayed(copy) && !stopped && !hasEnd();
    }

    private boolean hasReplayed(Holding.Copy copy) {
        if (isBridge) {
            return isPastSentRejects(copy.cursor.position(), copy.bin.produced(Stage.REJECTS), copy.timeMs());
        }
        for (int channel = 0; channel < next.length; channel++) {
            if (!hasReplayed(copy.bin, channel)) {
                return false;
            }
        }
        return true;
    }

    /// Whether the bin has produced all that has been sent to a channel.
    public boolean hasReplayed(Bin bin, int channel) {
        return bin.produced(channel) >= next[channel];
    }

    /// Marks the tenure as superseded, and returns whether that is news.
    public boolean beginHandoff() {
        boolean news = !handingOff;
        handingOff = true;
        return news;
    }

    /// Ends the tenure at an agreed time. `untouchedMs` is the first time of which the bin has applied nothing.
    /// Returns false if the time has passed. An end never moves, since the output after it has not been sent.
    public boolean endAt(long agreedMs, long untouchedMs) {
        if (hasEnd()) {
            return true;
        }
        if (agreedMs < Math.max(untouchedMs, timeMs) || agreedMs < reportedMs) {
            return false;
        }
        endMs = agreedMs;
        return true;
    }

    public boolean hasEnd() {
        return endMs != OPEN_ENDED;
    }

    /// Whether a bin that has applied everything before `frontierMs` has reached the agreed end.
    public boolean hasEnded(long frontierMs) {
        return frontierMs >= endMs;
    }

    /// Sends no more, and returns the cut for a bin that has applied everything before `frontierMs`.
    public Cut stop(long frontierMs) {
        long cutMs = isSilent ? timeMs : Math.max(timeMs, Math.min(frontierMs, endMs));
        if (!hasSentPast(frontierMs)) {
            cutMs = Math.max(cutMs, reportedMs); // An earlier copy may have been further.
        }
        stopped = true;
        return cutAt(cutMs, channel -> next[channel]);
    }
}
