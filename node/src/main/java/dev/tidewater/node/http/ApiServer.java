package dev.tidewater.node.http;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.config.UserError;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;

/// Serves the API on a coordinator's own port. Coordinators on one machine may also share a port, which belongs to
/// whichever gets it first, so that one address outlives any of them.
public final class ApiServer implements AutoCloseable {
    private static final Duration SHARED_RETRY = Duration.ofMillis(250);

    private final List<HttpServer> servers = new CopyOnWriteArrayList<>();
    private final String host;
    private final Optional<JdkSslContext> tls;
    private final HttpHandler handler;
    private volatile boolean closed;

    private ApiServer(Config config, HttpHandler handler) {
        this.host = config.get(Setting.LISTEN);
        this.tls = Tls.server(config);
        this.handler = handler;
    }

    public static ApiServer start(Config config, HttpHandler handler) {
        ApiServer server = new ApiServer(config, handler);
        int port = config.get(Setting.API_PORT);
        try {
            server.listen(port);
        } catch (IOException e) {
            throw new UserError(
                    "Cannot listen on %s:%d (%s). Change 'listen' or 'api-port'.".formatted(server.host, port, e), e);
        }
        config.find(Setting.SHARED_API_PORT)
                .ifPresent(shared -> Thread.startVirtualThread(() -> server.takeWhenFree(shared)));
        return server;
    }

    private void takeWhenFree(int port) {
        try {
            while (!closed && !tryListen(port)) {
                Thread.sleep(SHARED_RETRY);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean tryListen(int port) {
        try {
            // A failed HttpServer keeps its socket open, so a plain one looks first.
            new ServerSocket(port, 1, new InetSocketAddress(host, port).getAddress()).close();
            listen(port);
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    private void listen(int port) throws IOException {
        InetSocketAddress address = new InetSocketAddress(host, port);
        HttpServer server = tls.isPresent() ? HttpsServer.create(address, 0) : HttpServer.create(address, 0);
        if (server instanceof HttpsServer secure) {
            secure.setHttpsConfigurator(new HttpsConfigurator(tls.orElseThrow().context()));
        }
        server.createContext("/", handler);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.start();
        servers.add(server);
    }

    @Override
    public void close() {
        closed = true;
        servers.forEach(server -> server.stop(0));
    }
}
