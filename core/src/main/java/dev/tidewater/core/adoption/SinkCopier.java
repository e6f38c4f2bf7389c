package dev.tidewater.core.adoption;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.worker.output.EvictionCheck;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// One turn at copying a staged partition, from the claim to the release. Anyone may claim at any time, so no answer
/// depends on who is asked to copy.
final class SinkCopier implements AutoCloseable {
    /// How long a holder is given to release the partition. Taking it by force stops all copiers of that one's log.
    private static final long RELEASE_MS = 300;

    /// That time doubles with each holder that was overtaken before it could begin, so that one of two rivals gets on.
    private static final int MOST_DOUBLINGS = 5;

    /// A successor scans about so much of the adopted topic.
    private static final long RECORD_MS = 1_000;

    /// The same while only others write to it.
    private static final long IDLE_RECORD_MS = 30_000;

    private sealed interface Phase {}

    private enum Plain implements Phase {
        UNREAD,
        ENDED
    }

    private record Claiming(long sinceMs) implements Phase {}

    private record Recovering(CopyRecovery recovery) implements Phase {}

    /// Nothing is sent until the recovered position is recorded.
    private record Starting(CopyRecovery.Result start) implements Phase {}

    private record Copying(CopyStream stream) implements Phase {}

    /// All its copies are acknowledged.
    private record Releasing(CopyPosition last) implements Phase {}

    private final Log log;
    private final AdoptedSink sink;
    private final int index;
    private final Function<Partition, Appender> appenders;
    private final @Nullable String lastFailure;
    private final StateLog<CopyState> copyLog;
    private final EvictionCheck confirmation;
    private Phase phase = Plain.UNREAD;
    private long recordedMs;
    private long movedMs;

    /// Whether it copies nothing more until it has recorded where it stands.
    private boolean isPaused;

    SinkCopier(
            Log log,
            AdoptedSink sink,
            int index,
            Function<Partition, Appender> appenders,
            @Nullable String lastFailure,
            long nowMs) {
        this.movedMs = nowMs;
        this.log = log;
        this.sink = sink;
        this.index = index;
        this.appenders = appenders;
        this.lastFailure = lastFailure;
        this.copyLog = CopyState.follow(log, sink.copyLog(index));
        this.confirmation = new EvictionCheck(log, sink.copyLog(index));
    }

    /// Returns whether it got anywhere.
    ///
    /// @throws LogGapException if nothing more may be sent under this log's producer id
    boolean doWork(boolean isWanted, long nowMs) {
        boolean isSettled = copyLog.catchUp();
        CopyState state = copyLog.state();
        if (isHolding() && !state.isHeldBy(log.producerId())) {
            throw new LogGapException("another worker has taken over " + sink.staged(index));
        }
        confirmation.onRead(copyLog.position());
        boolean worked = phase instanceof Copying(CopyStream stream) && !isPaused && stream.copySome();
        worked |= isSettled && step(state, isWanted, nowMs);
        if (worked || (isSettled && (phase instanceof Copying || phase instanceof Starting))) {
            movedMs = nowMs;
        } else if (nowMs - movedMs > StateLog.LONGEST_WAIT_MS) {
            throw new LogGapException(
                    "Kafka has not shown what has been copied; check that the topic exists, and that its brokers answer");
        }
        return worked;
    }

    private boolean step(CopyState state, boolean isWanted, long nowMs) {
        boolean worked = false;
        Phase before = phase;
        phase = switch (phase) {
            case Plain.UNREAD -> new Claiming(nowMs);
            case Claiming claiming -> claim(claiming, state, isWanted, nowMs);
            case Recovering(CopyRecovery recovery) -> {
                worked = recovery.advance();
                yield recovery.isDone() ? conclude(recovery) : phase;
            }
            case Starting(CopyRecovery.Result start) -> start(start, state, isWanted, nowMs);
            case Copying(CopyStream stream) -> record(stream, state, isWanted, nowMs);
            case Releasing(CopyPosition last) -> release(state.movedTo(last));
            case Plain.ENDED -> phase;
        };
        return worked || !phase.equals(before);
    }

    private boolean isHolding() {
        return phase instanceof Recovering || phase instanceof Starting || phase instanceof Copying;
    }

    private CopyHeader header() {
        return new CopyHeader(log.topicId(sink.staged()), index);
    }

    private Phase claim(Claiming claiming, CopyState state, boolean isWanted, long nowMs) {
        if (state.isHeldBy(log.producerId())) {
            return log.partitions(sink.topic()) == 0 || log.partitions(sink.staged()) == 0
                    ? claiming
                    : new Recovering(new CopyRecovery(log, sink, index, header(), state));
        }
        long patienceMs = RELEASE_MS << Math.min(state.unfenced().size(), MOST_DOUBLINGS);
        if (isWanted && (state.holder() == null || nowMs - claiming.sinceMs() >= patienceMs)) {
            copyLog.propose(state.claimedBy(log.producerId(), lastFailure));
        }
        return isWanted ? claiming : Plain.ENDED;
    }

    private static Phase conclude(CopyRecovery recovery) {
        recovery.close();
        return new Starting(recovery.result());
    }

    private Phase start(CopyRecovery.Result start, CopyState state, boolean isWanted, long nowMs) {
        String obstacle = start.obstacle();
        if (obstacle != null && state.consent() != CopyState.Consent.GIVEN) {
            if (!state.equals(state.awaitingConsentTo(obstacle))) {
                copyLog.propose(state.awaitingConsentTo(obstacle));
            }
            // It has sent nothing, so whoever comes next may as well take the partition by force.
            return isWanted ? phase : Plain.ENDED;
        }
        if (obstacle != null) {
            return new Starting(new CopyRecovery.Result(start.position(), start.copiedThrough(), null));
        }
        if (!state.equals(state.movedTo(start.position()))) {
            copyLog.propose(state.movedTo(start.position()));
            return phase;
        }
        recordedMs = nowMs;
        return new Copying(new CopyStream(log, sink, index, header(), appenders, start));
    }

    private Phase record(CopyStream stream, CopyState state, boolean isWanted, long nowMs) {
        if (stream.isMeasuring()) {
            CopyPosition reached = stream.measure(nowMs);
            if (reached != null && !isWanted && isPaused) {
                stream.close();
                return new Releasing(reached);
            }
            if (reached != null && !reached.equals(state.position())) {
                copyLog.propose(state.movedTo(reached));
            }
        } else if (stream.hasCaughtUp()) {
            if (state.position().ends().size() > stream.partitions()) {
                stream.widenTo(state.position().ends().size());
            }
            int partitions = Math.max(stream.partitions(), log.partitions(sink.topic()));
            isPaused = !isWanted || partitions > stream.partitions();
            long intervalMs = stream.offset() > state.position().offset() ? RECORD_MS : IDLE_RECORD_MS;
            if (isPaused || nowMs - recordedMs >= intervalMs) {
                recordedMs = nowMs;
                stream.beginMeasuring(partitions);
            }
        }
        return phase;
    }

    private Phase release(CopyState last) {
        if (!last.isHeldBy(log.producerId())) {
            return Plain.ENDED;
        }
        copyLog.propose(last.released());
        return phase;
    }

    /// As for [Appender#guard].
    CompletableFuture<Void> confirm() {
        return phase instanceof Copying ? confirmation.ask() : CompletableFuture.completedFuture(null);
    }

    void retryConfirmations() {
        confirmation.retry();
    }

    boolean hasEnded() {
        return phase == Plain.ENDED && confirmation.isIdle();
    }

    @Override
    public void close() {
        copyLog.close();
        switch (phase) {
            case Recovering(CopyRecovery recovery) -> recovery.close();
            case Copying(CopyStream stream) -> stream.close();
            case Plain _, Claiming _, Starting _, Releasing _ -> {}
        }
    }
}
