package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tidewater.broker.Secured;
import dev.tidewater.broker.SelfSigned;
import dev.tidewater.core.coordinator.view.KeyView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.model.Json;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.Directory;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Real processes with TLS on every connection, on a Kafka that grants the least that docs/security.md lists.
@Tag("slow")
class SecuredClusterTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Pattern CALL = Pattern.compile("`(GET|POST) (/api/\\S+|/metrics)`");
    /// A series has at most two labels, where a stage and its topic count as one.
    private static final String METRIC_LINE =
            "# HELP \\w+ .+|# TYPE \\w+ (gauge|counter)|\\w+(\\{\\w+=\"[^\"]+\"(,\\w+=\"[^\"]+\"|,stage=\"\\d+\",topic=\"[^\"]+\")?})? \\d+(\\.\\d+(E-?\\d+)?)?";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    /// All that commands and the API have shown.
    private final StringBuilder shown = new StringBuilder();

    private LocalCluster local;
    private Cluster cluster;
    private HttpClient https;

    @ParameterizedTest
    @EnumSource
    @Timeout(900)
    void aJobSurvivesAMoveAndACrashAndGivesNothingAway(Fencing allowed) throws Exception {
        SelfSigned tls = SelfSigned.create(dir, "127.0.0.1");
        local = LocalCluster.attached(dir.resolve("cluster"), shown::append);
        try (SecuredKafka kafka = new SecuredKafka(dir.resolve("kafka"), tls, allowed)) {
            kafka.allowCreating();
            cluster = local.up(blueprint(kafka, tls));
            assertThat(cluster.job().fencing()).isEqualTo(allowed);
            https = HttpClient.newBuilder()
                    .sslContext(Tls.client(cluster.config()).orElseThrow().context())
                    .build();
            kafka.allowOnlyRunning();

            nodesListenOnLoopbackAlone();
            everyCallNeedsTlsAndTheToken();
            outputIsRightThroughAMoveAndACrash();
            aKeyAndTheMetricsCanBeRead();
            aWorkerWithAnotherTokenIsRefused();
            noSecretShows();

            kafka.kill();
            await(() -> call("GET", "/readyz", "").statusCode() == 503);
            assertThat(call("GET", "/healthz", "").statusCode()).isEqualTo(200);
        } finally {
            local.destroy();
        }
    }

    /// From a file, as `up --config` takes it.
    private Blueprint blueprint(SecuredKafka kafka, SelfSigned tls) throws IOException {
        List<String> lines = new ArrayList<>(List.of(
                "kafka = " + kafka.bootstrap(),
                "tls-certificate = " + dir.relativize(tls.certificate()),
                "tls-ca = " + dir.relativize(tls.certificate()),
                "tls-key = " + dir.relativize(tls.key()),
                "lanes = 2",
                "bins = 16",
                "param.window = 2s",
                "worker-memory = 300m",
                "checkpoint-interval = 1s",
                "cleanup-interval = 500ms"));
        kafka.clientProperties().forEach((name, value) -> lines.add("kafka." + name + " = " + value));
        JobOptions options = new JobOptions();
        options.file = Files.write(dir.resolve("secured.conf"), lines);
        return new Blueprint(1, 2, null, Ports.free().base(), options.settings());
    }

    private void nodesListenOnLoopbackAlone() throws IOException {
        for (Directory.Node node : local.nodes()) {
            List<String> addresses = Exposure.listensOn(node.pid());
            assertThat(addresses).isSubsetOf(Exposure.LOOPBACK);
            assertThat(addresses.isEmpty())
                    .as(node.name())
                    .isEqualTo(node.role().equals("worker"));
        }
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(local.dir())))
                .isEqualTo("rwx------");
    }

    private void everyCallNeedsTlsAndTheToken() throws Exception {
        List<MatchResult> calls = CALL.matcher(Files.readString(Path.of("../docs/http-api.md")))
                .results()
                .toList();
        assertThat(calls).hasSizeGreaterThan(15);
        for (MatchResult each : calls) {
            for (String token : List.of("", Token.random().reveal())) {
                assertThat(call(each.group(1), each.group(2), token).statusCode())
                        .as(each.group())
                        .isEqualTo(401);
            }
        }
        assertThat(call("GET", "/readyz", "").statusCode()).isEqualTo(200);
        assertThat(call("GET", "/", "").body()).contains("<title>Tidewater");
        assertThatIOException()
                .isThrownBy(
                        () -> send(HttpRequest.newBuilder(URI.create("http://" + api().getAuthority() + "/healthz"))));
        assertThat(Run.of("dashboard", "--dir", local.dir().toString()).out().strip())
                .isEqualTo(api() + "/#token=" + token());
    }

    private void outputIsRightThroughAMoveAndACrash() throws Exception {
        local.start("worker-1");
        await(() -> tidewater("status").contains("worker-1"));
        // A starved load sends only a few events, which may leave out the vehicle that is looked up.
        tidewater("load --prefill --duration 0s --vehicles 20 --state 1m --patience 2m".split(" "));
        load(1);
        tidewater("drain", "worker-0", "--wait");
        tidewater("undrain", "worker-0");
        load(2);
        local.kill("worker-1");
        load(3);

        assertThat(tidewater("owners", "--history", "--json")
                        .lines()
                        .map(line -> read(line, History.Span.class).ending()))
                .contains(History.Ending.RELEASED, History.Ending.FENCED);
        tidewater("verify", "--patience", "2m");
    }

    private void aKeyAndTheMetricsCanBeRead() throws Exception {
        // An owner gives no values while it is behind.
        List<KeyView> answers = new ArrayList<>();
        await(() -> {
            answers.add(read(tidewater("key", "veh-00000001", "--json"), KeyView.class));
            return answers.getLast().values() != null;
        });
        assertThat(answers).extracting(KeyView::worker).containsOnly("worker-0");
        assertThat(answers.getLast().values()).isNotEmpty();

        List<String> metrics = new ArrayList<>();
        for (URI coordinator : cluster.config().get(Setting.API).subList(1, 3)) {
            metrics.addAll(call("GET", coordinator + "/metrics", token())
                    .body()
                    .lines()
                    .toList());
        }
        assertThat(metrics)
                .allMatch(line -> line.matches(METRIC_LINE))
                .containsOnlyOnce(
                        "tidewater_leader 0.0",
                        "tidewater_leader 1.0",
                        "tidewater_worker_alive{worker=\"worker-0\"} 1.0");
    }

    private void aWorkerWithAnotherTokenIsRefused() throws Exception {
        Path other =
                Files.writeString(dir.resolve("other-token"), Token.random().reveal());
        local.configure("worker-2", Setting.TOKEN_FILE, other.toString());
        local.startInBackground("worker-2");

        await(() -> logs().contains("its token is wrong"));
        assertThat(read(tidewater("status", "--json"), StatusView.class).workers())
                .noneMatch(worker -> worker.name().equals("worker-2"));
        assertThat(logs()).doesNotContain(Files.readString(other));
    }

    private void noSecretShows() throws Exception {
        for (String view : List.of("job", "status", "plans", "moves")) {
            assertThat(call("GET", "/api/" + view, token()).statusCode()).isEqualTo(200);
        }
        Path strangers = local.dir().resolve("stranger.conf");
        Files.writeString(
                strangers,
                Files.readString(local.dir().resolve("tidewater.conf"))
                        .replaceAll("username=\"\\w+\"", "username=\"nobody\""));
        Run refused = Run.of("verify", "--config", strangers.toString());
        shown.append(refused);
        assertThat(refused.err()).contains("Authentication failed");
        assertThat(refused.status())
                .as("the exit code of a check that cannot judge")
                .isEqualTo(3);
        for (Directory.Node node : local.nodes()) {
            if (local.isRunning(node.name())) {
                shown.append(Exposure.commandLine(node.pid()));
            }
        }

        assertThat(shown + logs() + Files.readString(local.dir().resolve("cluster.json")))
                .doesNotContain(token(), cluster.job().spec().secret(), Secured.PASSWORD, SelfSigned.PASSWORD);
        assertThat(logs()).as("a permission is missing").doesNotContainIgnoringCase("authoriz");
    }

    private void load(int seed) {
        tidewater(("load --rate 1000 --duration 1s --vehicles 20 --state 1m --patience 2m --seed " + seed).split(" "));
    }

    private String logs() throws IOException {
        StringBuilder all = new StringBuilder();
        for (Directory.Node node : local.nodes()) {
            all.append(Files.readString(Path.of(node.log())));
        }
        return all.toString();
    }

    private URI api() {
        return cluster.config().get(Setting.API).getFirst();
    }

    private String token() {
        return Token.of(cluster.config()).reveal();
    }

    private HttpResponse<String> call(String method, String path, String token) throws Exception {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(api().resolve(path)).method(method, HttpRequest.BodyPublishers.noBody());
        return send(token.isEmpty() ? request : request.header("Authorization", "Bearer " + token));
    }

    private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
        HttpResponse<String> response = https.send(request.build(), HttpResponse.BodyHandlers.ofString());
        shown.append(response.body());
        return response;
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.call()) {
            assertThat(System.nanoTime() - deadlineNs)
                    .as("time past the deadline")
                    .isNegative();
            Waits.sleep(Duration.ofMillis(100));
        }
    }

    private static <T> T read(String json, Class<T> type) {
        return Json.read(json.getBytes(UTF_8), type);
    }

    private String tidewater(String... words) {
        Run run = run(words);
        assertThat(run.status()).as("%s gave %s", List.of(words), run).isZero();
        return run.out();
    }

    private Run run(String... words) {
        Run run = Run.of(
                Stream.concat(Stream.of(words), Stream.of("--dir", local.dir().toString()))
                        .toArray(String[]::new));
        shown.append(run);
        return run;
    }
}
