package dev.tidewater.node.coordinator;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.http.Reply;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class EndpointsTest {
    private static final Pattern ROW = Pattern.compile("(?m)^\\| `((?:GET|POST) /\\S+)` \\|([^|]*)\\|");
    private static final Pattern ARGUMENT = Pattern.compile("`(\\w+)`");

    /// Of a coordinator that has not yet reached Kafka.
    private final Cluster cluster = new Cluster(Config.empty());

    private final List<Route> routes = new Endpoints(
                    cluster,
                    cluster::versions,
                    new CoordinatorLoop(),
                    List::of,
                    () -> fail("no resolver"),
                    new StagedWatch(cluster, () -> false))
            .routes();

    @Test
    void theManualListsExactlyTheRoutesAndTheirArguments() throws IOException {
        Map<String, Set<String>> documented = ROW.matcher(Files.readString(Path.of("../docs/http-api.md")))
                .results()
                .collect(toMap(
                        row -> row.group(1),
                        row -> ARGUMENT.matcher(row.group(2))
                                .results()
                                .map(name -> name.group(1))
                                .collect(toSet())));
        Map<String, Set<String>> served =
                routes.stream().collect(toMap(route -> route.method() + " " + route.path(), Route::arguments));
        served.put("GET /api/leader", Set.of());

        assertThat(documented).isEqualTo(served);
    }

    @Test
    void onlyHealthAndReadinessAreOpen() {
        assertThat(routes.stream()
                        .filter(route -> route.access() == Route.Access.OPEN)
                        .map(Route::path))
                .containsExactly("/healthz", "/readyz");
    }

    @Test
    void aCoordinatorWithoutKafkaIsHealthyButNotReady() {
        assertThat(status("/healthz")).isEqualTo(200);
        assertThat(status("/readyz")).isEqualTo(503);
    }

    @Test
    void aSpareWithoutKafkaRaisesTheAlertForProblems() {
        assertThat(get("/metrics").body().lines().filter(line -> !line.startsWith("#")))
                .containsExactly("tidewater_leader 0.0", "tidewater_problems 1.0");
    }

    @Test
    void theReadOnlyTokenReachesOnlyTheMetricsAndTheStatus() {
        assertThat(routes.stream()
                        .filter(route -> route.readOnlyHandler() != null)
                        .map(Route::path))
                .containsExactly("/metrics", "/api/status");
    }

    private int status(String path) {
        return get(path).status();
    }

    private Reply get(String path) {
        return routes.stream()
                .filter(route -> route.path().equals(path))
                .findFirst()
                .orElseThrow()
                .handler()
                .apply(Request.get(path));
    }

    @Test
    void aSavepointsUrlWithASecretIsRefusedWithoutBeingRepeated() {
        for (String path : List.of("/api/savepoint", "/api/savepoint/schedule")) {
            Route route = routes.stream()
                    .filter(each -> each.path().equals(path))
                    .findFirst()
                    .orElseThrow();
            for (String url :
                    List.of("s3://b/p?endpoint=http://key:hunter2@127.0.0.1:1", "s3://b/p?secretKey=hunter2")) {
                assertThatThrownBy(
                                () -> route.handler().apply(Request.post(path).with("to", url)))
                        .hasMessageContaining("credentials go in")
                        .hasMessageNotContaining("hunter2");
            }
        }
    }
}
