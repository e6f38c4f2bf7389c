package dev.tidewater.node.schema;

import static dev.tidewater.node.config.RegistryProperties.CLIENT_ID;
import static dev.tidewater.node.config.RegistryProperties.CLIENT_SECRET;
import static dev.tidewater.node.config.RegistryProperties.IDENTITY_POOL;
import static dev.tidewater.node.config.RegistryProperties.ISSUER;
import static dev.tidewater.node.config.RegistryProperties.LOGICAL_CLUSTER;
import static dev.tidewater.node.config.RegistryProperties.SCOPE;
import static dev.tidewater.node.config.RegistryProperties.TOKEN;
import static dev.tidewater.node.config.RegistryProperties.USER_INFO;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.PlainTraffic;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Adds a password, a fixed token or a token from OAuth's client credentials to a registry's requests. For one thread.
final class RegistryLogin {
    private final Map<String, String> given;
    private final RegistryHttp http;

    /// It is used until the registry refuses it.
    private @Nullable String issued;

    RegistryLogin(Config config, RegistryHttp http) {
        this.given = config.under(Setting.REGISTRY_PREFIX);
        this.http = http;
        long ways =
                Stream.of(USER_INFO, TOKEN, ISSUER).filter(given::containsKey).count();
        long parts = Stream.of(ISSUER, CLIENT_ID, CLIENT_SECRET)
                .filter(given::containsKey)
                .count();
        if (ways > 1 || (parts != 0 && parts != 3)) {
            throw new UserError(
                    "Give the registry one login: registry.%s, or registry.%s, or registry.%s with the client's id and secret."
                            .formatted(USER_INFO, TOKEN, ISSUER));
        }
        if (ways > 0 && !config.get(Setting.TRUSTED_NETWORK)) {
            Stream.concat(config.get(Setting.REGISTRY).stream(), issuer().stream())
                    .forEach(RegistryLogin::refuseIfPlain);
        }
    }

    private static void refuseIfPlain(URI url) {
        if (url.getScheme().equals("http") && !PlainTraffic.isLoopback(url.getHost())) {
            throw new UserError(
                    "The registry's login would go to %s in the clear. Use https, or set trusted-network = true."
                            .formatted(url));
        }
    }

    private Optional<URI> issuer() {
        return Optional.ofNullable(given.get(ISSUER)).map(URI::create);
    }

    HttpRequest sign(HttpRequest.Builder request) throws RegistryException {
        if (issued == null && issuer().isPresent()) {
            issued = askIssuer(issuer().get());
        }
        Optional.ofNullable(given.get(USER_INFO)).ifPresent(login -> request.setHeader("Authorization", basic(login)));
        Optional.ofNullable(given.getOrDefault(TOKEN, issued))
                .ifPresent(token -> request.setHeader("Authorization", "Bearer " + token));
        Optional.ofNullable(given.get(LOGICAL_CLUSTER)).ifPresent(id -> request.setHeader("target-sr-cluster", id));
        Optional.ofNullable(given.get(IDENTITY_POOL))
                .ifPresent(id -> request.setHeader("Confluent-Identity-Pool-Id", id));
        return request.build();
    }

    /// Drops a token that may have expired. Returns whether there was one.
    boolean forgetToken() {
        boolean hadOne = issued != null;
        issued = null;
        return hadOne;
    }

    private String askIssuer(URI issuer) throws RegistryException {
        String scope = given.get(SCOPE);
        RegistryHttp.Answer answer = http.send(HttpRequest.newBuilder(issuer)
                .header("Authorization", basic(given.get(CLIENT_ID) + ":" + given.get(CLIENT_SECRET)))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString("grant_type=client_credentials"
                        + (scope == null ? "" : "&scope=" + URLEncoder.encode(scope, UTF_8))))
                .build());
        String token = answer.body().path("access_token").asText();
        if (answer.status() != HttpURLConnection.HTTP_OK || !token.matches("\\p{Graph}+")) {
            throw new RegistryException("%s issued no token (HTTP %d)".formatted(issuer, answer.status()), false);
        }
        return token;
    }

    private static String basic(String login) {
        return "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
    }
}
