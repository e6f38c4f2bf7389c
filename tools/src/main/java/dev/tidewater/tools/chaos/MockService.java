package dev.tidewater.tools.chaos;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tidewater.node.Waits;
import dev.tidewater.testkit.workload.CallsJob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/// The service of [CallsJob], on loopback. It never gives an answer twice, and keeps a book of what it was asked.
/// It refuses everything for two seconds in each 30, and hangs for another two, so that faults meet both. Thread-safe.
final class MockService implements AutoCloseable {
    private static final int BACKLOG = 4_096;
    private static final Duration HANG = Duration.ofSeconds(2);

    /// So many requests fail or hang at any time.
    private static final int ONE_IN = 200;

    private final HttpServer server;
    private final AtomicLong requests = new AtomicLong();
    private final Map<String, String> questionByAnswer = new ConcurrentHashMap<>();
    private final Map<String, String> questionById = new ConcurrentHashMap<>();
    private final Set<String> sharedIds = ConcurrentHashMap.newKeySet();
    private final long startNs = System.nanoTime();

    MockService() {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handle);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    /// Whether it is within the two seconds from this one of its round.
    private boolean isInSpellFrom(int second) {
        long now = Duration.ofNanos(System.nanoTime() - startNs).toSeconds() % 30;
        return now == second || now == second + 1;
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            String question = exchange.getRequestURI().getPath().substring(1);
            String id = String.valueOf(exchange.getRequestHeaders().getFirst(CallsJob.ID_HEADER));
            if (!questionById.computeIfAbsent(id, _ -> question).equals(question)) {
                sharedIds.add(id);
            }
            long number = requests.incrementAndGet();
            if (isInSpellFrom(10) || number % ONE_IN == 0) {
                exchange.sendResponseHeaders(HTTP_UNAVAILABLE, -1);
                return;
            }
            if (isInSpellFrom(25) || number % ONE_IN == ONE_IN / 2) {
                Waits.sleep(HANG);
            }
            questionByAnswer.put(Long.toString(number), question);
            byte[] body = Long.toString(number).getBytes(UTF_8);
            exchange.sendResponseHeaders(HTTP_OK, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    boolean hasAnswered(String question, String answer) {
        return question.equals(questionByAnswer.get(answer));
    }

    /// The questions must all differ, and so must their ids.
    Optional<String> faultOfIds() {
        if (!sharedIds.isEmpty()) {
            return Optional.of(
                    "different calls have had the id " + sharedIds.iterator().next());
        }
        // Calls go on meanwhile.
        List<String> questions = List.copyOf(questionById.values());
        return Set.copyOf(questions).size() == questions.size()
                ? Optional.empty()
                : Optional.of("a call has had several ids");
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
