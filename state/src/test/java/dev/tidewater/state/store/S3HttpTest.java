package dev.tidewater.state.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.state.FakeTime;
import dev.tidewater.testing.KnownBug;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class S3HttpTest {
    private static final Duration SILENCE = Duration.ofMillis(200);
    private static final HttpExecuteRequest WRITE = HttpExecuteRequest.builder()
            .request(SdkHttpRequest.builder()
                    .method(SdkHttpMethod.PUT)
                    .uri(URI.create("http://127.0.0.1/bucket/file"))
                    .build())
            .build();

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWriteThatTheServerStopsTakingTimesOut() throws IOException {
        byte[] body = new byte[32 << 20];
        try (ServerSocket deaf = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                S3Http http = new S3Http(SILENCE, new FakeTime(1))) {
            HttpExecuteRequest write = HttpExecuteRequest.builder()
                    .request(SdkHttpRequest.builder()
                            .method(SdkHttpMethod.PUT)
                            .uri(URI.create("http://127.0.0.1:" + deaf.getLocalPort() + "/bucket/file"))
                            .putHeader("Content-Length", Integer.toString(body.length))
                            .build())
                    .contentStreamProvider(() -> new ByteArrayInputStream(body))
                    .build();

            assertThatThrownBy(http.prepareRequest(write)::call).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void afterAWriteHasTimedOutTheNextIsNotGivenUpAsSoon() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                S3Http http = new S3Http(SILENCE, new FakeTime(1))) {
            HttpExecuteRequest write = HttpExecuteRequest.builder()
                    .request(SdkHttpRequest.builder()
                            .method(SdkHttpMethod.PUT)
                            .uri(URI.create("http://127.0.0.1:" + silent.getLocalPort() + "/bucket/file"))
                            .build())
                    .build();
            assertThatThrownBy(http.prepareRequest(write)::call).isInstanceOf(SocketTimeoutException.class);

            long startNs = System.nanoTime();
            assertThatThrownBy(http.prepareRequest(write)::call).isInstanceOf(SocketTimeoutException.class);
            assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                    .isGreaterThan(SILENCE.multipliedBy(S3Http.TIMES_LONGER - 1));
        }
    }

    @Test
    void aWriteWhoseAnswerTakesAMinuteIsAnsweredAtTheSecondTry() throws IOException {
        assertThat(triesUntilAnswered(Duration.ofMinutes(1))).hasValue(2);
    }

    @Test
    void aWriteWhoseAnswerTakesThreeMinutesIsAnsweredInTheEnd() throws IOException {
        assertThat(triesUntilAnswered(Duration.ofMinutes(3)))
                .as("the try that is answered")
                .isPresent();
    }

    @Test
    void aWriteWhoseAnswerTakesAnHourIsAnsweredToo() throws IOException {
        assertThat(triesUntilAnswered(Duration.ofHours(1))).hasValue(7);
    }

    @Test
    void connectionsThatCannotBeOpenedDoNotKeepRaisingTheLimit() {
        FakeTime time = new FakeTime(1);
        List<Duration> limits = new ArrayList<>();
        try (S3Http http = new S3Http(S3Store.SILENCE, time, silence -> {
            limits.add(silence);
            return new SlowServer(time, Duration.ofDays(1), Duration.ofSeconds(3));
        })) {
            for (int tries = 0; tries < 100; tries++) {
                assertThatThrownBy(http.prepareRequest(WRITE)::call).isInstanceOf(SocketTimeoutException.class);
            }
        }
        assertThat(limits).containsExactly(Duration.ofSeconds(15), Duration.ofMinutes(2));
    }

    /// The store has lost power and is back, and nothing tells the client that its idle connections are dead. Each
    /// try on one of them costs a takeover's read [S3Store#SILENCE].
    @Test
    @KnownBug(id = "K2-26", failsWith = "dead connections that one read waited for")
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aReadWaitsForOneDeadConnectionAtMost() throws IOException {
        try (CutServer server = new CutServer();
                S3Http http = new S3Http(SILENCE, new FakeTime(1))) {
            List<InputStream> bodies = new ArrayList<>();
            while (bodies.size() < 4) {
                read(http, server).ifPresent(bodies::add);
            }
            for (InputStream body : bodies) {
                try (body) {
                    body.readAllBytes();
                }
            }

            server.cutPower();
            while (read(http, server).isEmpty()) {
                // A takeover asks again.
            }

            assertThat(server.ignored.get())
                    .as("dead connections that one read waited for")
                    .isLessThanOrEqualTo(1);
        }
    }

    /// Empty after a time-out. The connection stays in use until the body has been read.
    private static Optional<InputStream> read(S3Http http, CutServer server) throws IOException {
        HttpExecuteRequest read = HttpExecuteRequest.builder()
                .request(SdkHttpRequest.builder()
                        .method(SdkHttpMethod.GET)
                        .uri(URI.create("http://127.0.0.1:" + server.socket.getLocalPort() + "/bucket/file"))
                        .build())
                .build();
        try {
            return Optional.of(http.prepareRequest(read).call().responseBody().orElseThrow());
        } catch (SocketTimeoutException _) {
            return Optional.empty();
        }
    }

    /// Answers each read with one byte, except on connections from before its last power cut.
    private static final class CutServer implements AutoCloseable {
        final ServerSocket socket = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        final AtomicInteger ignored = new AtomicInteger();
        private final AtomicInteger cuts = new AtomicInteger();

        CutServer() throws IOException {
            Thread.ofVirtual().start(this::serveNext);
        }

        void cutPower() {
            cuts.incrementAndGet();
        }

        private void serveNext() {
            try (Socket client = socket.accept()) {
                int cutsBefore = cuts.get();
                Thread.ofVirtual().start(this::serveNext);
                BufferedReader in = new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII));
                for (String line; (line = in.readLine()) != null; ) {
                    if (line.isEmpty() && cuts.get() > cutsBefore) {
                        ignored.incrementAndGet();
                    } else if (line.isEmpty()) {
                        client.getOutputStream()
                                .write("HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nx".getBytes(US_ASCII));
                    }
                }
            } catch (IOException _) {
                // The client has gone, or the server was closed.
            }
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }

    private static OptionalInt triesUntilAnswered(Duration answer) throws IOException {
        FakeTime time = new FakeTime(1);
        try (S3Http http = new S3Http(S3Store.SILENCE, time, silence -> new SlowServer(time, answer, silence))) {
            for (int tries = 1; tries <= 100; tries++) {
                try {
                    http.prepareRequest(WRITE).call();
                    return OptionalInt.of(tries);
                } catch (SocketTimeoutException _) {
                    // An upload sends its file again.
                }
            }
            return OptionalInt.empty();
        }
    }

    /// Connections that bear a `silence`, to a server that takes `answer` over each request, in fake time.
    private record SlowServer(FakeTime time, Duration answer, Duration silence) implements SdkHttpClient {
        @Override
        public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
            return new ExecutableHttpRequest() {
                @Override
                public HttpExecuteResponse call() throws IOException {
                    time.step(Math.min(answer.toNanos(), silence.toNanos()));
                    if (answer.compareTo(silence) > 0) {
                        throw new SocketTimeoutException();
                    }
                    return HttpExecuteResponse.builder().build();
                }

                @Override
                public void abort() {}
            };
        }

        @Override
        public void close() {}
    }
}
