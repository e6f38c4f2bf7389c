package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.internal.graph.CallLimits;
import dev.tidewater.internal.graph.CallMessage;
import dev.tidewater.internal.graph.CallMessage.Echo;
import dev.tidewater.internal.graph.CallMessage.Ending;
import dev.tidewater.internal.graph.CallMessage.Probe;
import dev.tidewater.internal.graph.CallMessage.Request;
import dev.tidewater.internal.graph.CallMessage.Ticket;
import dev.tidewater.internal.graph.CallNames;
import dev.tidewater.internal.graph.Callee;
import dev.tidewater.internal.graph.Settled;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/// Keeps each call open until the first of its endings is read from the log, and gives one result for it. That is all
/// that makes a call count once, so callers may repeat or lose anything. See `journal/calls.md`.
///
/// It emits results on the left, and messages for the callers on the right.
final class Calling<K, V, R>
        implements KeyedFunction<K, Either<V, CallMessage>, Either<Called<V, R>, CallMessage>>, Callee, Settled {
    /// A call that has been lost is made again after about so long.
    private static final long FIRST_PROBE_MS = 5_000;

    /// How many results of one key may get their timers at once. The last of those timers goes on with the next.
    private static final int RUN = 64;

    /// A tag is a call's place, followed by one of these. A result and its call's removal have a timer each, so
    /// that a result which is rejected leaves nothing behind, and holds up no later one.
    private static final int RESULT = 0;

    private static final int REMOVAL = 1;
    private static final int PROBE = 2;
    private static final int TAG_BITS = 2;

    private static final ValueState<CallQueue> QUEUE = new ValueState<>("queue", CallQueue.CODEC);
    private static final MapState<Long, OpenCall> CALLS = new MapState<>("calls", Codecs.longs(), OpenCall.CODEC);

    private final CallNames names;
    private final Service<V, R> service;
    private final Codec<K> keys;
    private final MapState<Long, V> values;
    private final MapState<Long, R> answers;
    private final ClassLoader loader = Thread.currentThread().getContextClassLoader();

    Calling(CallNames names, Service<V, R> service, Codec<K> keys, Codec<V> valueCodec) {
        this.names = names;
        this.service = service;
        this.keys = keys;
        this.values = new MapState<>("values", Codecs.longs(), valueCodec);
        this.answers = new MapState<>("answers", Codecs.longs(), service.codec);
    }

    @Override
    public List<State> states() {
        return List.of(QUEUE, CALLS, values, answers);
    }

    @Override
    public Map<String, String> settings() {
        return Map.of("order", service.isOrdered ? "ordered" : "unordered");
    }

    @Override
    public CallLimits limits() {
        return service.limits;
    }

    @Override
    public Session newSession() {
        return new ClientSession<>(service, values.codec(), answers.codec(), loader);
    }

    @Override
    public void onEvent(Either<V, CallMessage> input, Context<K, Either<Called<V, R>, CallMessage>> context) {
        switch (input) {
            case Either.Left<V, CallMessage>(V value) -> ask(value, context);
            case Either.Right<V, CallMessage>(CallMessage reply) -> heed(reply, context);
        }
    }

    private void ask(V value, Context<K, Either<Called<V, R>, CallMessage>> context) {
        CallQueue before = context.get(QUEUE);
        CallQueue queue = before == null ? CallQueue.begunAt(context.timeMs()) : before.withCallAt(context.timeMs());
        byte[] bytes = Codecs.encode(values.codec(), value);
        long place = queue.next() - 1;
        context.put(QUEUE, queue);
        context.put(values, place, value);
        issue(place, OpenCall.asked(idOf(context.key(), queue, bytes), context.timeMs()), bytes, context);
    }

    /// It follows from the input alone. A replay after a loss that has other input thus takes no answer to a former
    /// call for its own.
    private UUID idOf(K key, CallQueue queue, byte[] value) {
        ByteWriter out = new ByteWriter();
        for (byte[] part : List.of(names.requests().getBytes(UTF_8), Codecs.encode(keys, key), value)) {
            out.putInt(part.length);
            out.putBytes(part);
        }
        out.putLong(queue.lastMs());
        out.putInt(queue.rank());
        return UUID.nameUUIDFromBytes(out.toArray());
    }

    private void issue(long place, OpenCall call, byte[] value, Context<K, Either<Called<V, R>, CallMessage>> context) {
        context.put(CALLS, place, call);
        context.setTimer(context.timeMs() + FIRST_PROBE_MS, tagOf(place, PROBE));
        context.emit(new Either.Right<>(new Request(ticketOf(place, call, context), value)));
    }

    private Ticket ticketOf(long place, OpenCall call, Context<K, ?> context) {
        return new Ticket(call.id(), Codecs.encode(keys, context.key()), place, call.issuedMs());
    }

    private void heed(CallMessage reply, Context<K, Either<Called<V, R>, CallMessage>> context) {
        long place = reply.ticket().place();
        OpenCall call = context.get(CALLS, place);
        if (call == null
                || !call.isWaiting()
                || !call.id().equals(reply.ticket().id())) {
            return;
        }
        if (reply instanceof Ending ending) {
            end(place, call, ending, context);
        } else if (reply instanceof Echo(Ticket ticket) && ticket.issuedMs() == call.issuedMs()) {
            byte[] bytes = Codecs.encode(values.codec(), present(context.get(values, place)));
            context.count(names.name() + ".reissued");
            issue(place, call.issuedAt(context.timeMs()), bytes, context);
        }
    }

    private void end(long place, OpenCall call, Ending ending, Context<K, ?> context) {
        context.put(CALLS, place, call.endedBy(ending));
        if (ending.kind() == Ending.Kind.ANSWERED) {
            context.put(answers, place, Codecs.decode(answers.codec(), ending.contents()));
        }
        context.count(names.name()
                + switch (ending.kind()) {
                    case ANSWERED -> ".answered";
                    case FAILED -> ".failed";
                    case TIMED_OUT -> ".timed-out";
                });
        if (service.isOrdered) {
            releaseRun(present(context.get(QUEUE)), context);
        } else {
            release(place, context);
        }
    }

    private void releaseRun(CallQueue queue, Context<K, ?> context) {
        long place = queue.released();
        while (place < Math.min(queue.next(), queue.released() + RUN)
                && !present(context.get(CALLS, place)).isWaiting()) {
            release(place++, context);
        }
        if (place > queue.released()) {
            context.put(QUEUE, queue.releasedBefore(place));
        }
    }

    private static void release(long place, Context<?, ?> context) {
        context.setTimer(context.timeMs() + 1, tagOf(place, RESULT));
        context.setTimer(context.timeMs() + 1, tagOf(place, REMOVAL));
    }

    private static long tagOf(long place, int purpose) {
        return place << TAG_BITS | purpose;
    }

    @Override
    public void onTimer(long tag, Context<K, Either<Called<V, R>, CallMessage>> context) {
        long place = tag >> TAG_BITS;
        OpenCall call = context.get(CALLS, place);
        if (call == null) {
            return;
        }
        if (tag == tagOf(place, RESULT)) {
            V value = present(context.get(values, place));
            context.emit(new Either.Left<>(
                    new Called<>(value, call.askedMs(), outcomeOf(place, call, context), call.attempts())));
        } else if (tag == tagOf(place, REMOVAL)) {
            remove(place, context);
        } else if (call.isWaiting()) {
            // Its age triples, so a call that waits for a week of history is probed about ten times.
            long nextMs = context.timeMs() + Math.max(FIRST_PROBE_MS, 2 * (context.timeMs() - call.issuedMs()));
            context.setTimer(nextMs, tag);
            context.emit(new Either.Right<>(new Probe(ticketOf(place, call, context), nextMs)));
        }
    }

    private Called.Outcome<R> outcomeOf(long place, OpenCall call, Context<K, ?> context) {
        return switch (call.phase()) {
            case ANSWERED -> new Called.Answered<>(present(context.get(answers, place)));
            case FAILED -> new Called.Failed<>(call.reason());
            case TIMED_OUT -> new Called.TimedOut<>();
            case WAITING -> throw new IllegalStateException("a call's result is due before its end");
        };
    }

    private void remove(long place, Context<K, ?> context) {
        context.remove(CALLS, place);
        context.remove(values, place);
        context.remove(answers, place);
        CallQueue queue = present(context.get(QUEUE)).withOneLess();
        if (queue.open() == 0) {
            context.remove(QUEUE);
            return;
        }
        context.put(QUEUE, queue);
        if (service.isOrdered && place == queue.released() - 1) {
            releaseRun(queue, context);
        }
    }

    private <T> T present(@Nullable T part) {
        return Objects.requireNonNull(part, "part of a call's state has been dropped: drop the whole operator's");
    }
}
