package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A process with every logger at its finest level uses a store that answers, refuses, or hangs up.
class S3SecretTest {
    private static final String KEY_ID = "the-key-id";
    private static final String SECRET = "a-secret-that-no-log-may-show";

    @TempDir
    Path home;

    @Test
    void theSecretIsInNoLogErrorOrRequest() throws IOException, InterruptedException {
        List<String> requests = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                String uri = exchange.getRequestURI().toString();
                requests.add(uri + exchange.getRequestHeaders().entrySet());
                exchange.getRequestBody().readAllBytes();
                if (!uri.contains("cut")) {
                    exchange.sendResponseHeaders(uri.contains("refused") ? 403 : 200, -1);
                }
            }
        });
        server.start();
        String log;
        try {
            log = logOfClient("http://127.0.0.1:" + server.getAddress().getPort());
        } finally {
            server.stop(0);
        }

        assertThat(requests)
                .hasSizeGreaterThanOrEqualTo(15)
                .allSatisfy(request -> assertThat(request).contains(KEY_ID).doesNotContain(SECRET));
        assertThat(log)
                .contains("DEBUG software.amazon", "Status Code: 403", "s3://bucket/cut/ has failed")
                .doesNotContain(SECRET);
    }

    private String logOfClient(String endpoint) throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Dorg.slf4j.simpleLogger.defaultLogLevel=trace",
                        "-Dorg.slf4j.simpleLogger.showShortLogName=false",
                        "-Duser.home=" + home,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Client.class.getName(),
                        endpoint)
                .redirectErrorStream(true);
        command.environment().clear();
        command.environment()
                .putAll(Map.of(
                        "AWS_ACCESS_KEY_ID",
                        KEY_ID,
                        "AWS_SECRET_ACCESS_KEY",
                        SECRET,
                        "AWS_EC2_METADATA_DISABLED",
                        "true"));
        Process client = command.start();
        String log = new String(client.getInputStream().readAllBytes(), UTF_8);
        assertThat(client.waitFor()).as(log).isZero();
        return log;
    }

    static final class Client {
        private static final Logger LOG = LoggerFactory.getLogger(Client.class);

        private Client() {}

        public static void main(String[] args) throws IOException {
            for (String prefix : List.of("answered", "refused", "cut")) {
                try (CheckpointStore store = CheckpointStore.open("s3://bucket/" + prefix + "?endpoint=" + args[0])) {
                    List<Executable> calls = List.of(
                            () -> store.put("lane", "file", out -> out.write(1)),
                            () -> store.get("lane", "file"),
                            () -> store.read("lane", "file", 1, new byte[1], 1),
                            () -> store.list("lane"),
                            () -> store.delete("lane", "file"),
                            () -> store.deleteAll("lane", List.of("one", "two")));
                    for (Executable call : calls) {
                        try {
                            call.execute();
                        } catch (Throwable e) {
                            LOG.warn("{} has failed", store, e);
                        }
                    }
                }
            }
        }
    }
}
