package dev.tidewater.node.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tidewater.core.model.Json;
import dev.tidewater.kafka.Causes;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.RegistryProperties;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.config.UserError;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/// Sends requests to a registry, or to the issuer of its tokens, with the registry's settings for TLS. It follows no
/// redirect, since that would take the login along.
final class RegistryHttp implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MOST_BYTES = 4 << 20;

    /// @param body missing unless it is JSON
    record Answer(int status, JsonNode body) {}

    private final HttpClient http;

    RegistryHttp(Config config) {
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .sslContext(tlsOf(config))
                .build();
    }

    private static SSLContext tlsOf(Config config) {
        Map<String, String> given = config.under(Setting.REGISTRY_PREFIX);
        try (DefaultSslEngineFactory factory = new DefaultSslEngineFactory()) {
            factory.configure(RegistryProperties.TLS.parse(given));
            return factory.sslContext();
        } catch (KafkaException e) {
            throw new UserError("The settings under registry.ssl cannot be used: " + Causes.of(e));
        }
    }

    Answer send(HttpRequest request) throws RegistryException {
        URI to = request.uri().resolve("/");
        CompletableFuture<HttpResponse<byte[]>> pending =
                http.sendAsync(request, BodyHandlers.limiting(BodyHandlers.ofByteArray(), MOST_BYTES));
        try {
            HttpResponse<byte[]> response = pending.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            return new Answer(response.statusCode(), jsonOf(response.body()));
        } catch (ExecutionException e) {
            throw new RegistryException(to + " " + inWords(Objects.requireNonNullElse(e.getCause(), e)), false);
        } catch (TimeoutException _) {
            throw new RegistryException("%s gave no answer in %d s".formatted(to, TIMEOUT.toSeconds()), false);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new UserError("Interrupted.", e);
        } finally {
            pending.cancel(true);
        }
    }

    private static String inWords(Throwable failure) {
        return Tls.distrust(failure)
                .map(why -> why + "; see registry.ssl.truststore.location")
                .orElse(failure instanceof ConnectException ? "accepts no connection" : "failed with " + failure);
    }

    private static JsonNode jsonOf(byte[] body) {
        try {
            return Json.read(body, JsonNode.class);
        } catch (UncheckedIOException _) {
            return MissingNode.getInstance();
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
