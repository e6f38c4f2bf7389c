package dev.tidewater.node.worker;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpServer;
import dev.tidewater.node.config.UserError;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/// Answers a supervisor's probes of a worker. It tells nothing but a status code, so it needs no token or TLS.
final class HealthServer {
    private HealthServer() {}

    static HttpServer start(InetSocketAddress address, BooleanSupplier isReady) {
        HttpServer server;
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new UserError("Cannot listen on %s (%s). Change 'listen' or 'health-port'.".formatted(address, e), e);
        }
        server.createContext("/", exchange -> {
            try (exchange) {
                int status = switch (exchange.getRequestURI().getPath()) {
                    case "/healthz" -> HTTP_OK;
                    case "/readyz" -> isReady.getAsBoolean() ? HTTP_OK : HTTP_UNAVAILABLE;
                    default -> HTTP_NOT_FOUND;
                };
                exchange.sendResponseHeaders(status, -1);
            }
        });
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        return server;
    }
}
