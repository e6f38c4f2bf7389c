package dev.tidewater.core.bin;

import dev.tidewater.api.*;
import dev.tidewater.internal.graph.*;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.*;

/// Prints the thread's CPU time and allocations for each call, from its value to its result, as ever more calls are open.
/// It drives a call's operator in a worker's `BinRunner` with cells on the heap, so it leaves out Kafka, the exchanges
/// and the callers. `cost` builds it.
public class CallCost {
    static final com.sun.management.ThreadMXBean THREAD = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    static final Codec<String> TEXT = Codecs.strings();
    static final int CALLS = 500_000;
    static final ArrayDeque<CallMessage.Request> asked = new ArrayDeque<>();
    static CallMessage reply;
    static long results;

    public static void main(String[] args) {
        time(1_000, 100);
        for (int keys : new int[] {1_000, 1}) {
            for (int open = 100; open <= 100_000; open *= 10) {
                System.out.printf("%d keys, %d open calls: %s%n", keys, open, time(keys, open));
            }
        }
    }

    @SuppressWarnings("unchecked")
    static KeyedFunction<String, Either<String, CallMessage>, Either<Called<String, String>, CallMessage>> operator() {
        var service = Service.<String, String>of(() -> (value, _) -> value, TEXT, Duration.ofSeconds(1));
        return (KeyedFunction<String, Either<String, CallMessage>, Either<Called<String, String>, CallMessage>>) (Object)
                OneBin.layoutOf(in -> in.call("c", TEXT, service).map(Called::value).sink("out", TEXT)).graph().nodes().stream()
                        .filter(Node.Keyed.class::isInstance).map(node -> ((Node.Keyed) node).function()).findFirst().orElseThrow();
    }

    /// There are 50 calls in a millisecond, and the oldest is answered whenever so many are open.
    static String time(int keys, int open) {
        var operator = operator();
        OneBin one = new OneBin(0, 1 << 28, in -> in
                .<Either<String, CallMessage>>map(value -> value.isEmpty() ? new Either.Right<>(reply) : new Either.Left<>(value))
                .process("c", operator).unguarded().filter(CallCost::take).map(Object::toString).sink("out", TEXT));
        results = 0;
        long startNs = THREAD.getCurrentThreadCpuTime(), startBytes = THREAD.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < CALLS || !asked.isEmpty(); i++) {
            if (i < CALLS) one.applyInTurn(OneBin.Event.of(1 + i / 50, "k" + i % keys, "" + i));
            if (i >= CALLS || asked.size() > open) {
                var request = asked.remove();
                reply = new CallMessage.Ending(request.ticket(), CallMessage.Ending.Kind.ANSWERED, 1, request.value());
                one.applyInTurn(OneBin.Event.of(1 + i / 50, new String(request.ticket().key()), ""));
            }
        }
        one.workOff(Long.MAX_VALUE / 2);
        if (results != CALLS) throw new AssertionError(results + " results: " + one.outputs);
        return "%.1f us, %d B".formatted((THREAD.getCurrentThreadCpuTime() - startNs) / 1e3 / CALLS, (THREAD.getCurrentThreadAllocatedBytes() - startBytes) / CALLS);
    }

    static boolean take(Either<Called<String, String>, CallMessage> output) {
        if (output instanceof Either.Right<?, CallMessage>(CallMessage.Request request)) asked.add(request);
        if (output instanceof Either.Left<Called<String, String>, ?>(var called) && called.answerOr("").equals(called.value())) results++;
        return false;
    }
}
