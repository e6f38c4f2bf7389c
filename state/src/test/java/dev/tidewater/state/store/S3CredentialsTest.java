package dev.tidewater.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// One mock on loopback stands for S3, STS and a container's agent. Each client is a process with no other environment,
/// and with instance metadata turned off.
@Tag("slow")
class S3CredentialsTest {
    private static final String ROLE = "arn:aws:iam::000000000000:role/made-up";
    private static final String OF_CONTAINER = """
            {"AccessKeyId": "Container", "SecretAccessKey": "s", "Token": "t", "Expiration": "2099-01-01T00:00:00Z"}
            """;

    @TempDir
    Path home;

    /// Of each request to the bucket: its key's id, its region and its session's token.
    private final List<String> signers = new CopyOnWriteArrayList<>();

    private HttpServer server;
    private String url;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        server.start();
        url = "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void aProfileGivesItsRoleAndItsRegion() throws Exception {
        Files.writeString(Files.createDirectory(home.resolve(".aws")).resolve("config"), """
                [profile job]
                role_arn = %s
                source_profile = user
                region = eu-north-1
                [profile user]
                aws_access_key_id = User
                aws_secret_access_key = s
                """.formatted(ROLE));
        assertSigned("AssumeRole eu-north-1 t", "", Map.of("AWS_PROFILE", "job"));
    }

    @Test
    void aServiceAccountGivesItsWebIdentity() throws Exception {
        Path token = Files.writeString(home.resolve("token"), "made-up");
        assertSigned(
                "AssumeRoleWithWebIdentity ap-south-1 t",
                "&region=ap-south-1",
                Map.of(
                        "AWS_ROLE_ARN",
                        ROLE,
                        "AWS_WEB_IDENTITY_TOKEN_FILE",
                        token.toString(),
                        "AWS_REGION",
                        "us-west-2"));
    }

    @Test
    void aContainersAgentGivesItsRole() throws Exception {
        assertSigned("Container us-east-1 t", "", Map.of("AWS_CONTAINER_CREDENTIALS_FULL_URI", url + "/agent"));
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            String form = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            var headers = exchange.getRequestHeaders();
            String answer = switch (exchange.getRequestURI().getPath()) {
                case "/" -> """
            <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
            <SessionToken>t</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration></Credentials></%1$sResult></%1$sResponse>
            """.formatted(form.replaceAll(".*Action=(\\w+).*", "$1"));
                case "/agent" -> OF_CONTAINER;
                default -> {
                    signers.add(String.valueOf(headers.getFirst("Authorization"))
                                    .replaceAll(".*Credential=(\\w+)/\\d+/([^/]+).*", "$1 $2 ")
                            + headers.getFirst("X-Amz-Security-Token"));
                    yield "x";
                }
            };
            exchange.sendResponseHeaders(headers.containsKey("Range") ? 206 : 200, answer.length());
            exchange.getResponseBody().write(answer.getBytes(UTF_8));
        }
    }

    private void assertSigned(String signer, String parameters, Map<String, String> environment) throws Exception {
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-Duser.home=" + home,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Client.class.getName(),
                        "s3://bucket/job?endpoint=" + url + parameters)
                .redirectErrorStream(true);
        command.environment().clear();
        command.environment().putAll(environment);
        command.environment().putAll(Map.of("AWS_EC2_METADATA_DISABLED", "true", "AWS_ENDPOINT_URL_STS", url));
        Process client = command.start();
        String log = new String(client.getInputStream().readAllBytes(), UTF_8);
        assertThat(client.waitFor()).as(log).isZero();
        assertThat(signers).containsExactly(signer, signer);
    }

    static final class Client {
        private Client() {}

        public static void main(String[] args) throws IOException {
            try (CheckpointStore store = S3Store.open(args[0])) {
                store.get("lane", "file");
                store.read("lane", "file", 1, new byte[1], 1);
            }
        }
    }
}
