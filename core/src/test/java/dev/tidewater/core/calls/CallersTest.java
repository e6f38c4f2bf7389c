package dev.tidewater.core.calls;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Service;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.HeapLog;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.CallSite;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.CallMessage;
import dev.tidewater.internal.graph.CallMessage.Ending;
import dev.tidewater.internal.graph.CallMessage.Probe;
import dev.tidewater.internal.graph.CallMessage.Request;
import dev.tidewater.internal.graph.CallMessage.Ticket;
import dev.tidewater.internal.graph.CallNames;
import dev.tidewater.internal.graph.Graph;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// The service has two places, a time-out of 1 s, and two retries after 100 and 200 ms. A value says what its client
/// does, and the test says when that returns.
class CallersTest implements Clock {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final CallSite SITE = new CallSite(new CallNames("job", "ask"), 1);

    private static final Graph GRAPH = Flow.graphOf(
            new Job() {
                @Override
                public String name() {
                    return "job";
                }

                @Override
                public void define(Flow flow, Params params) {
                    Service<String, String> service = Service.<String, String>of(
                                    () -> (value, _) -> serve(value), TEXT, Duration.ofSeconds(1))
                            .inFlight(2)
                            .retries(2, Duration.ofMillis(100))
                            .retryIf(IOException.class::isInstance);
                    var _ = flow.source("in", TEXT, TEXT).call("ask", TEXT, service);
                }
            },
            Map.of());

    @SuppressWarnings("NullAway") // A client may break that rule.
    private static String serve(String value) throws Exception {
        return switch (value) {
            case "busy" -> throw new ExecutionException(new IOException("503"));
            case "wrong" -> throw new AssertionError("400");
            case "null" -> null;
            case "huge" -> "x".repeat(Graph.MAX_RECORD_BYTES);
            default -> value + "!";
        };
    }

    private static final class Attempt {
        final String name;
        final Runnable end;
        boolean isInterrupted;

        Attempt(String name, Runnable end) {
            this.name = name;
            this.end = end;
        }
    }

    private final class Worker {
        final Callers callers;
        boolean isWanted = true;

        Worker(long producerId) {
            Log log = (Log) Proxy.newProxyInstance(
                    Log.class.getClassLoader(),
                    new Class<?>[] {Log.class},
                    (_, method, arguments) -> switch (method.getName()) {
                        case "producerId" -> producerId;
                        case "partitions" -> 1;
                        case "provenEnd" ->
                            kafka.provenEnd((Partition) arguments[0]).thenApply(end -> end + lostRecords);
                        default -> method.invoke(kafka, arguments);
                    });
            Attempts held = (callee, request, number, onEnd) -> {
                Attempt attempt = new Attempt(
                        Codecs.decode(TEXT, request.value()) + "#" + number,
                        () -> onEnd.accept(callee.newSession().attempt(request, number)));
                attempts.add(attempt);
                return () -> attempt.isInterrupted = true;
            };
            callers = new Callers(log, SITE, _ -> GRAPH, held, CallersTest.this);
            processes.add(this);
        }
    }

    private final HeapLog kafka = new HeapLog(this::wallMs, (_, _) -> true);
    private final List<Worker> processes = new ArrayList<>();
    private final List<Attempt> attempts = new ArrayList<>();
    private final Worker first = new Worker(1);
    private long lostRecords;
    private long timeMs = 1_000_000;

    @Override
    public long nowNs() {
        return timeMs * 1_000_000;
    }

    @Override
    public long wallMs() {
        return timeMs;
    }

    private static Ticket ticketOf(String value) {
        return new Ticket(new UUID(0, value.hashCode()), Codecs.encode(TEXT, value), 0, 0);
    }

    private void write(CallMessage message) {
        ByteWriter position = new ByteWriter();
        OutputPosition.write(position, 0, 0, 0, 0, 0, 0);
        kafka.appender(SITE.requests(0))
                .append(
                        new Slice(),
                        Slice.of(Codecs.encode(CallMessage.CODEC, message)),
                        new Header(OutputPosition.HEADER, Slice.of(position.toArray())));
    }

    private void ask(String... values) {
        for (String value : values) {
            write(new Request(ticketOf(value), Codecs.encode(TEXT, value)));
        }
        pass(0);
    }

    private void pass(long durationMs) {
        for (long endMs = timeMs + durationMs; ; timeMs += 10) {
            for (int turn = 0; turn < 8; turn++) {
                processes.forEach(each -> each.callers.doWork(each.isWanted ? Set.of(SITE.requests(0)) : Set.of()));
            }
            if (timeMs >= endMs) {
                return;
            }
        }
    }

    private Attempt attempt(String name) {
        return attempts.reversed().stream()
                .filter(attempt -> attempt.name.equals(name))
                .findFirst()
                .orElseThrow();
    }

    private void end(String name) {
        attempt(name).end.run();
        pass(0);
    }

    private List<String> begun() {
        return attempts.stream().map(attempt -> attempt.name).toList();
    }

    private List<String> logged() {
        List<String> texts = new ArrayList<>();
        LogReader reader = kafka.read(new Partition(SITE.names().answers(), 0), 0, Log.Isolation.REPLICATED);
        for (@Nullable LogRecord record; (record = reader.peek()) != null; reader.advance()) {
            CallMessage reply = Codecs.decode(
                    CallMessage.CODEC, requireNonNull(record.value().toArray()));
            texts.add(Codecs.decode(TEXT, reply.ticket().key())
                    + (reply instanceof Ending ending
                            ? " %s#%d %s"
                                    .formatted(ending.kind(), ending.attempts(), Codecs.decode(TEXT, ending.contents()))
                                    .stripTrailing()
                            : " echo"));
        }
        return texts;
    }

    private CallProgress.Health health() {
        try (var progress = CallProgress.follow(kafka, SITE.progress(0))) {
            assertThat(progress.catchUp()).isTrue();
            return progress.state().health();
        }
    }

    @Test
    void furtherCallsWaitForAPlaceAndPassASlowOne() {
        ask("slow", "b", "c", "d");
        assertThat(begun()).containsExactly("slow#1", "b#1");
        pass(500);
        assertThat(health()).isEqualTo(new CallProgress.Health(2, 0, 500, 0, 0, ""));
        end("b#1");
        end("c#1");
        end("d#1");
        assertThat(logged()).containsExactly("b ANSWERED#1 b!", "c ANSWERED#1 c!", "d ANSWERED#1 d!");
    }

    @Test
    void retriesWaitLongerEachTimeAndTheLastFailureIsLogged() {
        ask("busy");
        end("busy#1");
        pass(90);
        assertThat(begun()).hasSize(1);
        pass(10);
        end("busy#2");
        pass(190);
        assertThat(begun()).hasSize(2);
        pass(10);
        end("busy#3");
        pass(1_000);
        assertThat(logged()).containsExactly("busy FAILED#3 java.io.IOException: 503");
        assertThat(health()).isEqualTo(new CallProgress.Health(0, 0, 0, 3, 300, "java.io.IOException: 503"));

        ask("a");
        end("a#1");
        pass(500);
        assertThat(health().failures()).isZero();
    }

    @Test
    void someFailuresAreNotRetried() {
        ask("wrong", "null", "huge");
        List.of("wrong#1", "null#1", "huge#1").forEach(this::end);
        assertThat(logged())
                .containsExactly(
                        "wrong FAILED#1 java.lang.AssertionError: 400",
                        "null FAILED#1 the client returned null",
                        "huge FAILED#1 the answer is too large, with 4194304 bytes");
    }

    @Test
    void anAttemptThatIgnoresItsTimeOutKeepsItsPlaceAndCountsForNothing() {
        ask("a");
        pass(990);
        assertThat(attempt("a#1").isInterrupted).isFalse();
        pass(10);
        assertThat(attempt("a#1").isInterrupted).isTrue();
        pass(5_000);
        ask("b");
        assertThat(begun()).containsExactly("a#1", "a#2");
        assertThat(health().overdue()).isEqualTo(2);

        end("a#1");
        end("b#1");
        pass(1_020);
        assertThat(logged()).containsExactly("b ANSWERED#1 b!", "a TIMED_OUT#3");
    }

    @Test
    void aMoveNeitherRepeatsNorDelaysACall() {
        ask("a", "b", "c");
        first.isWanted = false;
        var _ = new Worker(2);
        pass(0);
        assertThat(begun()).containsExactly("a#1", "b#1", "c#1");
        assertThat(first.callers.isIdle()).isFalse();
        List.of("a#1", "b#1", "c#1").forEach(this::end);
        assertThat(logged()).hasSize(3);
        assertThat(first.callers.isIdle()).isTrue();
    }

    @Test
    void aSuccessorRepeatsOnlyWhatWasOpen() {
        ask("slow", "b", "c");
        end("b#1");
        end("c#1");
        pass(500);
        processes.remove(first);
        var _ = new Worker(2);
        ask("d");
        pass(1_000);
        assertThat(begun()).containsExactly("slow#1", "b#1", "c#1", "slow#1", "d#1");
    }

    @Test
    void aProbeIsEchoedUnlessItsCallIsInFlightOrAnotherIsDue() {
        ask("open");
        write(new Probe(ticketOf("open"), timeMs + 1));
        write(new Probe(ticketOf("stale"), timeMs));
        write(new Probe(ticketOf("lost"), timeMs + 1));
        pass(0);
        assertThat(logged()).containsExactly("lost echo");
    }

    @Test
    void itGivesUpOnAnEndThatALossHasTakenBack() {
        lostRecords = 1;
        pass(30_000);
        assertThat(first.callers.failure()).isNull();
        pass(10);
        assertThat(first.callers.failure()).contains("job.calls.ask-0");
    }

    @Test
    void aStrangersRecordIsPassedOver() {
        kafka.appender(SITE.requests(0)).append(new Slice(), Slice.of(new byte[] {1, 2, 3}));
        ask("a");
        assertThat(begun()).containsExactly("a#1");
    }
}
