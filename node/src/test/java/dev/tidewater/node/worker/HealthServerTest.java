package dev.tidewater.node.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HealthServerTest {
    private final AtomicBoolean ready = new AtomicBoolean();
    private final HttpServer server =
            HealthServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), ready::get);

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void isHealthyAtOnceAndReadyWhenTheWorkerIs() throws IOException {
        assertThat(statusOf("/healthz")).isEqualTo(200);
        assertThat(statusOf("/readyz")).isEqualTo(503);
        ready.set(true);
        assertThat(statusOf("/readyz")).isEqualTo(200);
        assertThat(statusOf("/api/status")).isEqualTo(404);
    }

    @Test
    void aTakenPortNamesTheSetting() {
        assertThatThrownBy(() -> HealthServer.start(server.getAddress(), ready::get))
                .hasMessageContaining("health-port");
    }

    private int statusOf(String path) throws IOException {
        URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
        return ((HttpURLConnection) uri.toURL().openConnection()).getResponseCode();
    }
}
