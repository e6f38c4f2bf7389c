package dev.tidewater.core.calls;

import dev.tidewater.core.adoption.Answers;
import dev.tidewater.core.adoption.StateLog;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.CallSite;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.internal.graph.CallMessage.Echo;
import dev.tidewater.internal.graph.CallMessage.Probe;
import dev.tidewater.internal.graph.CallMessage.Request;
import dev.tidewater.internal.graph.Callee;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Makes the calls of one partition of requests, while its process is asked to. One that gives the partition up
/// finishes the calls that it has begun, so a move neither repeats nor delays them.
final class Caller implements AutoCloseable {
    /// How long a holder is given to release the partition, before the calls that it had in flight are repeated.
    private static final long RELEASE_MS = 1_000;

    /// A successor repeats the calls of about so long.
    private static final long RECORD_MS = 500;

    /// Keeps those records small. A successor repeats all calls that follow so many open ones.
    private static final int MOST_LISTED = 256;

    private static final int SLICE = 256;

    private sealed interface Phase {}

    private enum Plain implements Phase {
        APART
    }

    private record Claiming(long sinceMs) implements Phase {}

    private record Starting(CompletableFuture<Long> end) implements Phase {}

    private record Taking(RequestReader requests) implements Phase {}

    private record Releasing(CallProgress last) implements Phase {}

    /// It is true once the endings before it are acknowledged.
    private record Reached(CallProgress progress, AckBarrier endings) {}

    private final Log log;
    private final Partition requests;
    private final Clock clock;
    private final Replies replies;
    private final StateLog<CallProgress> progress;
    private final CallsInFlight calls;
    private Phase phase = Plain.APART;
    private @Nullable Reached reached;
    private long recordedMs;
    private long informedMs;

    Caller(Log log, CallSite site, int index, Replies replies, Attempts attempts, Clock clock) {
        this.log = log;
        this.requests = site.requests(index);
        this.clock = clock;
        this.informedMs = clock.nowMs();
        this.replies = replies;
        this.progress = CallProgress.follow(log, site.progress(index));
        this.calls = new CallsInFlight(attempts, clock, replies::append);
    }

    /// Returns whether it got anywhere.
    ///
    /// @param callee null if the job's version has no such call, whose requests are then dropped
    /// @throws LogGapException if its log is of no more use
    boolean doWork(boolean isWanted, @Nullable Callee callee) {
        long nowMs = clock.nowMs();
        boolean worked = calls.doWork(nowMs);
        Phase before = phase;
        if (progress.catchUp()) {
            informedMs = nowMs;
            phase = step(progress.state(), isWanted, nowMs);
        } else if (nowMs - informedMs > StateLog.LONGEST_WAIT_MS) {
            throw new LogGapException("Kafka has not shown how far the calls of " + requests + " have got");
        }
        if (isWanted && phase instanceof Taking(RequestReader reader) && replies.hasRoom()) {
            worked |= takeSome(reader, callee);
        }
        return worked || !phase.equals(before);
    }

    private Phase step(CallProgress state, boolean isWanted, long nowMs) {
        boolean isHolder = state.isHeldBy(log.producerId());
        return switch (phase) {
            case Plain.APART -> isWanted ? new Claiming(nowMs) : phase;
            case Claiming _ when isHolder -> new Starting(log.provenEnd(requests));
            case Claiming _ when !isWanted -> Plain.APART;
            case Claiming(long sinceMs) -> {
                if (state.holder() == null || nowMs - sinceMs >= RELEASE_MS) {
                    progress.propose(state.claimedBy(log.producerId()));
                }
                yield phase;
            }
            case Starting(var end) ->
                Answers.hasCome(end) ? new Taking(new RequestReader(log, requests, state, end.resultNow())) : phase;
            case Taking(RequestReader reader) when isHolder && isWanted -> record(reader, state, nowMs);
            case Taking(RequestReader reader) -> {
                var last = new CallProgress(-1, null, reader.next(), reader.inherited(), CallProgress.Health.QUIET);
                reader.close();
                reached = null;
                yield new Releasing(last);
            }
            case Releasing(CallProgress last)
            when isHolder -> {
                progress.propose(last);
                yield phase;
            }
            case Releasing _ -> Plain.APART;
        };
    }

    private boolean takeSome(RequestReader reader, @Nullable Callee callee) {
        long before = reader.position();
        RequestReader.Next next;
        for (int count = 0; count < SLICE && (next = reader.peek()) != null; count++) {
            if (callee != null && next.message() instanceof Request request) {
                if (!calls.hasRoom(callee)) {
                    break;
                }
                calls.begin(next.offset(), request, callee);
            } else if (callee != null && next.message() instanceof Probe probe && needsEcho(probe)) {
                replies.append(new Echo(probe.ticket()));
            }
            reader.advance();
        }
        return reader.position() != before;
    }

    /// An echo counts at the present time, so it is of no use if the stage will have sent another probe by then.
    private boolean needsEcho(Probe probe) {
        return !calls.has(probe.ticket().id()) && probe.nextMs() > brokersMs();
    }

    private long brokersMs() {
        return clock.wallMs() + log.clockOffsetMs();
    }

    private Phase record(RequestReader reader, CallProgress state, long nowMs) {
        if (reached == null && nowMs - recordedMs >= RECORD_MS) {
            recordedMs = nowMs;
            RequestReader.Next waiting = reader.peek();
            long waitedMs = waiting == null ? 0 : Math.max(0, brokersMs() - waiting.stampMs());
            List<Long> open = Stream.concat(calls.offsets().stream(), reader.inherited().stream())
                    .sorted()
                    .toList();
            int listed = Math.min(open.size(), MOST_LISTED);
            long next = listed < open.size() ? open.get(listed) : reader.next();
            reached = new Reached(
                    new CallProgress(-1, log.producerId(), next, open.subList(0, listed), calls.health(waitedMs)),
                    replies.barrier());
        }
        if (reached != null && reached.endings().hasPassed()) {
            if (!reached.progress().placedAt(state.at()).equals(state)) {
                progress.propose(reached.progress());
            }
            reached = null;
        }
        return phase;
    }

    /// Whether it neither holds nor claims the partition, and has no call in flight.
    boolean hasEnded() {
        return phase == Plain.APART && calls.isEmpty();
    }

    @Override
    public void close() {
        progress.close();
        calls.close();
        if (phase instanceof Taking(RequestReader reader)) {
            reader.close();
        }
    }
}
