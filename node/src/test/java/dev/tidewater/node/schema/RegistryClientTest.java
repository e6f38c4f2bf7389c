package dev.tidewater.node.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.tidewater.broker.SelfSigned;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.SinkSchema;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Secrets;
import dev.tidewater.node.config.UserError;
import dev.tidewater.testkit.workload.MockRegistry;
import dev.tidewater.testkit.workload.MockRegistry.Answer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLParameters;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RegistryClientTest {
    private static final String SECRET = "s3cret/+:x";
    private static final Optional<SchemaText> FIRST = Optional.of(SchemaText.of("AVRO", "\"long\""));

    @AutoClose
    private final MockRegistry registry = MockRegistry.start();

    private static RegistryClient client(String url, String... settings) {
        Map<String, String> all = new HashMap<>(Map.of("registry", url));
        for (int i = 0; i < settings.length; i += 2) {
            all.put("registry." + settings[i], settings[i + 1]);
        }
        return new RegistryClient(Config.empty().with(all));
    }

    private static Optional<SchemaText> fetchFirst(String url, String... settings) throws RegistryException {
        try (RegistryClient client = client(url, settings)) {
            return client.fetch(1);
        }
    }

    private static String loginOf(HttpExchange request) {
        return String.valueOf(request.getRequestHeaders().getFirst("Authorization"));
    }

    private static String basic(String login) {
        return "Basic " + Base64.getEncoder().encodeToString(login.getBytes(UTF_8));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            404 | <html>Not found</html>                        | not as a registry does
            404 | {"error_code":404,"message":"HTTP 404"}       | answers HTTP 404
            200 | <html>Log in</html>                           | not as a registry does
            200 | {}                                            | has no schema
            302 | {}                                            | HTTP 302
            409 | {"error_code":0,"message":"Incompatible"}     | HTTP 409: Incompatible
            500 | {"error_code":50001,"message":"No\\u001bstore"} | No?store
            """)
    void onlyTheRegistrysOwnAnswerDeniesAnId(int status, String body, String phrase) throws Exception {
        assertThat(fetchFirst(registry.url())).isEmpty();
        registry.setGate(_ -> new Answer(status, body));

        assertThatThrownBy(() -> fetchFirst(registry.url())).hasMessageContaining(phrase);
    }

    @Test
    void anotherAddressIsAskedIfOneIsAway() throws Exception {
        registry.put(1, "AVRO", "\"long\"");
        try (MockRegistry away = MockRegistry.start()) {
            away.setAway(true);

            assertThat(fetchFirst(away.url() + "," + registry.url() + "/")).isEqualTo(FIRST);
        }
    }

    @Test
    void importsAreRegisteredFirstAndWhatIsThereNeedsNoRightToWrite() throws Exception {
        SinkSchema sink = SinkSchema.of(
                "out-value",
                new SchemaText(
                        "PROTOBUF",
                        List.of(
                                new SchemaText.File("geo/a b.proto", "inner", List.of()),
                                new SchemaText.File("out.proto", "outer", List.of("geo/a b.proto")))));
        registry.register("geo/a b.proto", "PROTOBUF", "older");
        try (RegistryClient client = client(registry.url())) {
            assertThat(client.register(sink)).isEqualTo(3);
            assertThat(registry.find(3).get("references"))
                    .hasToString("[{\"name\":\"geo/a b.proto\",\"subject\":\"geo/a b.proto\",\"version\":2}]");

            registry.setGate(request ->
                    request.getRequestURI().getPath().endsWith("/versions") ? Answer.error(40301, "Denied") : null);
            assertThat(client.register(sink)).isEqualTo(3);
            assertThatThrownBy(() -> client.register(SinkSchema.of("other", FIRST.get())))
                    .hasMessageContaining("refuses this login (HTTP 403)");
        }
    }

    @Test
    void anAvroSchemasImportsAreFetchedOnceEach() throws Exception {
        registry.register("point", "AVRO", "inner");
        String reference = "{\"name\":\"Point\",\"subject\":\"point\",\"version\":1}";
        registry.setGate(request -> request.getRequestURI().getPath().startsWith("/schemas")
                ? new Answer(200, "{\"schema\":\"outer\",\"references\":[%1$s,%1$s]}".formatted(reference))
                : null);

        assertThat(fetchFirst(registry.url()).orElseThrow().files())
                .map(SchemaText.File::text)
                .containsExactly("inner", "outer");
    }

    @Test
    void aPasswordIsSentAndNeverShown() throws Exception {
        registry.put(1, "AVRO", "\"long\"");
        registry.setGate(request ->
                loginOf(request).equals(basic("ann:" + SECRET)) ? null : Answer.error(401, "Not bob:" + SECRET));

        assertThat(fetchFirst(registry.url(), "basic.auth.user.info", "ann:" + SECRET))
                .isEqualTo(FIRST);
        assertThatThrownBy(() -> fetchFirst(registry.url(), "basic.auth.user.info", "bob:" + SECRET))
                .hasMessageContaining("refuses this login")
                .hasMessageNotContaining(SECRET);
    }

    @Test
    void anExpiredTokenIsReplaced() throws Exception {
        registry.put(1, "AVRO", "\"long\"");
        AtomicInteger issued = new AtomicInteger();
        AtomicInteger valid = new AtomicInteger(1);
        registry.setGate(request -> {
            if (request.getRequestURI().getPath().equals("/token")) {
                return loginOf(request).equals(basic("job:" + SECRET))
                        ? new Answer(200, "{\"access_token\":\"t" + issued.incrementAndGet() + "\"}")
                        : new Answer(401, "{}");
            }
            boolean isValid = loginOf(request).equals("Bearer t" + valid.get())
                    && "lsrc-1".equals(request.getRequestHeaders().getFirst("target-sr-cluster"));
            return isValid ? null : Answer.error(401, "Unauthorized");
        });
        try (RegistryClient client = client(
                registry.url(),
                "bearer.auth.issuer.endpoint.url",
                registry.url() + "/token",
                "bearer.auth.client.id",
                "job",
                "bearer.auth.client.secret",
                SECRET,
                "bearer.auth.logical.cluster",
                "lsrc-1")) {
            assertThat(List.of(client.fetch(1), client.fetch(1))).containsOnly(FIRST);
            valid.set(2);
            assertThat(client.fetch(1)).isEqualTo(FIRST);
        }
        assertThat(issued).hasValue(2);
        assertThat(fetchFirst(registry.url(), "bearer.auth.token", "t2", "bearer.auth.logical.cluster", "lsrc-1"))
                .isEqualTo(FIRST);
    }

    @Test
    void bothSidesShowCertificates(@TempDir Path dir) throws Exception {
        SelfSigned servers = SelfSigned.create(dir, "127.0.0.1");
        SelfSigned clients = SelfSigned.create(dir, "127.0.0.2");
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forServer(
                        servers.certificate().toFile(), servers.key().toFile())
                .trustManager(clients.certificate().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(tls.context()) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = getSSLContext().getDefaultSSLParameters();
                parameters.setNeedClientAuth(true);
                connection.setSSLParameters(parameters);
            }
        });
        Path keys = Files.writeString(
                dir.resolve("both.pem"),
                Files.readString(clients.key()) + "\n" + Files.readString(clients.certificate()));
        String[] trusting = {"ssl.truststore.type", "PEM", "ssl.truststore.location", "" + servers.certificate()};
        String[] showing = {
            trusting[0],
            trusting[1],
            trusting[2],
            trusting[3],
            "ssl.keystore.type",
            "PEM",
            "ssl.keystore.location",
            "" + keys
        };
        try (MockRegistry secured = new MockRegistry(server)) {
            secured.put(1, "AVRO", "\"long\"");
            String url = secured.url().replace("http:", "https:");

            assertThat(fetchFirst(url, showing)).isEqualTo(FIRST);
            assertThatThrownBy(() -> fetchFirst(url)).hasMessageContaining("not trusted here");
            assertThatThrownBy(() -> fetchFirst(url, trusting)).isInstanceOf(RegistryException.class);
            assertThatThrownBy(() -> fetchFirst(url.replace("127.0.0.1", "localhost"), showing))
                    .hasMessageContaining("not trusted here");
        }
    }

    @Test
    void settingsThatWouldShowASecretAreRefused() {
        assertThatThrownBy(() -> client("http://ann:" + SECRET + "@127.0.0.1:1"))
                .hasMessageContaining("registry.basic.auth.user.info")
                .hasMessageNotContaining(SECRET);
        assertThatThrownBy(() -> client(registry.url(), "bearer.auth.token", "a " + SECRET))
                .isInstanceOf(UserError.class)
                .hasMessageNotContaining(SECRET);
        // The client is refused as it is made, so nothing is sent.
        assertThatThrownBy(() -> client("http://0.0.0.0:1", "bearer.auth.token", "t"))
                .hasMessageContaining("in the clear");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"basic.auth.user.info", "bearer.auth.token", "bearer.auth.client.secret", "ssl.key.password"})
    void noSecretGoesOnACommandLine(String name) {
        assertThatThrownBy(() -> Secrets.refuseOnCommandLine(List.of("registry." + name)))
                .hasMessageContaining("configuration file");
    }
}
