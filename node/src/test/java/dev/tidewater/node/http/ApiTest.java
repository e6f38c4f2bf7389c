package dev.tidewater.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.node.Certificates;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.local.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ApiTest {
    private static final Token TOKEN = Token.random();

    private final int base = Ports.free().base();
    private final List<ApiServer> servers = new ArrayList<>();
    private final List<String> done = new CopyOnWriteArrayList<>();
    private volatile int leader = 2;
    private volatile int inDoubt;

    @AfterEach
    void close() {
        servers.forEach(ApiServer::close);
    }

    @Test
    void onlyOpenEndpointsAnswerWithoutTheToken() throws Exception {
        start(config("http"));

        assertThat(status("GET", "/healthz", "", "")).isEqualTo(200);
        for (String shown : List.of("", "Bearer " + Token.random().reveal(), TOKEN.reveal())) {
            assertThat(status("POST", "/api/do", shown, "")).isEqualTo(401);
            assertThat(status("GET", "/api/unknown", shown, "")).isEqualTo(401);
        }
        assertThat(done).isEmpty();
    }

    @Test
    void aCallThatIsNotUnderstoodDoesNothing() throws Exception {
        start(config("http"));
        String bearer = "Bearer " + TOKEN.reveal();

        assertThat(status("POST", "/api/do?dryrun=true", bearer, "")).isEqualTo(400);
        assertThat(status("POST", "/api/do?what=x", bearer, "{\"dryRun\": true}"))
                .isEqualTo(400);
        assertThat(status("POST", "/api/do?what=x&what=y", bearer, "")).isEqualTo(400);
        assertThat(status("POST", "/api/do", bearer, "")).isEqualTo(400);
        assertThat(status("GET", "/api/do?what=x", bearer, "")).isEqualTo(405);
        assertThat(done).isEmpty();
    }

    @Test
    void aStandbyPassesACallToTheLeaderOnce() {
        Config config = config("http");
        start(config);

        new ApiClient(config.with(Map.of("api", url("http", 1))), TOKEN)
                .call(Request.post("/api/do").with("what", "a b&c=é"));

        assertThat(done).containsExactly("2: a b&c=é");
    }

    @Test
    void aLeaderInDoubtAnswersOnlyIfNoOtherLeads() {
        Config config = config("http");
        inDoubt = 1;
        start(config);
        ApiClient viaOld = new ApiClient(config.with(Map.of("api", url("http", 1))), TOKEN);
        viaOld.call(Request.post("/api/do").with("what", "replaced"));

        leader = 0;
        new ApiClient(config.with(Map.of("api", url("http", 2))), TOKEN)
                .call(Request.post("/api/do").with("what", "no Kafka"));

        assertThat(done).containsExactly("2: replaced", "1: no Kafka");
    }

    @Test
    void theSharedAddressOutlivesEitherCoordinator() {
        Config config = config("http");
        ApiClient client = new ApiClient(config.with(Map.of("api", url("http", 0))), TOKEN);
        leader = 1;
        start(config, 1);
        client.call(Request.post("/api/do").with("what", "before"));

        start(config, 2);
        servers.removeFirst().close();
        leader = 2;
        client.call(Request.post("/api/do").with("what", "after"));

        assertThat(done).containsExactly("1: before", "2: after");
    }

    @Test
    void tlsCoversCallsAndForwarding(@TempDir Path dir) throws Exception {
        Config config = config("https").with(Certificates.settings(dir, "127.0.0.1"));
        start(config);

        new ApiClient(config.with(Map.of("api", url("https", 1))), TOKEN)
                .call(Request.post("/api/do").with("what", "x"));

        assertThat(done).containsExactly("2: x");
        assertThatThrownBy(() -> new ApiClient(config, Token.random()).call(Request.get("/api/leader")))
                .hasMessageContaining("refused the token");
        assertThatThrownBy(() -> new ApiClient(config.with(Map.of("api", url("http", 1))), TOKEN))
                .hasMessageContaining("https://");
    }

    @Test
    void aCertificateThatIsNotTrustedIsNotTakenForAnOutage(@TempDir Path dir) throws Exception {
        Config forOtherHost = config("https").with(Certificates.settings(dir, "127.0.0.2"));
        start(forOtherHost);
        Map<Config, String> reasons = Map.of(
                forOtherHost,
                "No subject alternative names",
                config("https").with(Certificates.settings(dir, "127.0.0.1")),
                "not trusted",
                config("https"),
                "certification path");

        reasons.forEach((config, reason) -> assertThatThrownBy(() -> new ApiClient(config, TOKEN).workingAddress())
                .isExactlyInstanceOf(UserError.class)
                .hasMessageContainingAll(reason, "Set tls-ca")
                .hasMessageNotContaining("tidewater up"));
    }

    /// Nothing here opens a socket.
    @Test
    void theTokenLeavesTheMachineInTheClearOnlyOnATrustedNetwork() {
        Config remote = Config.empty().with(Map.of("api", "http://192.0.2.1:7001", "listen", "0.0.0.0"));
        assertThatThrownBy(() -> new ApiClient(remote, TOKEN)).hasMessageContainingAll("'api'", "trusted-network");
        assertThatThrownBy(() -> Tls.server(remote)).hasMessageContainingAll("'listen'", "trusted-network");

        Config trusted = remote.with(Map.of("trusted-network", "true"));
        assertThat(new ApiClient(trusted, TOKEN)).isNotNull();
        assertThat(Tls.server(trusted)).isEmpty();
    }

    private Config config(String scheme) {
        return Config.empty().with(Map.of("api", url(scheme, 1) + "," + url(scheme, 2), "shared-api-port", "" + base));
    }

    private String url(String scheme, int number) {
        return scheme + "://127.0.0.1:" + (base + number);
    }

    private void start(Config config) {
        start(config, 1);
        start(config, 2);
    }

    private void start(Config common, int number) {
        Config config = common.with(Map.of("api-port", "" + (base + number)));
        List<Route> routes = List.of(
                new Route("GET", "/healthz", Route.Access.OPEN, Set.of(), _ -> Reply.text("ok")),
                new Route(
                        "POST",
                        "/api/do",
                        Route.Access.LEADER,
                        Set.of("what"),
                        request -> Reply.json(done.add(number + ": " + request.need("what", text -> text)))));
        servers.add(
                ApiServer.start(config, new ApiHandler("c" + number, config, TOKEN, () -> standingOf(number), routes)));
    }

    private Standing standingOf(int number) {
        if (number == leader) {
            return Standing.LEADS;
        }
        return number == inDoubt ? Standing.IN_DOUBT : Standing.STANDS_BY;
    }

    private int status(String method, String path, String authorization, String body) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url("http", 1) + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (!authorization.isEmpty()) {
            request.header("Authorization", authorization);
        }
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.send(request.build(), HttpResponse.BodyHandlers.discarding())
                    .statusCode();
        }
    }
}
