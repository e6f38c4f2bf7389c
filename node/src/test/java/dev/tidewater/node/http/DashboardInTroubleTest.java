package dev.tidewater.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.local.Ports;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// The dashboard during a resize or a fault, in a real browser over a made-up cluster.
@Tag("slow")
class DashboardInTroubleTest {
    private static final Token TOKEN = Token.random();
    private static Browser browser;

    private final ScriptedLeader leader = new ScriptedLeader();
    private final URI address = URI.create("http://127.0.0.1:" + Ports.free().base());
    private final URI other = URI.create("http://127.0.0.2:" + address.getPort());

    @BeforeAll
    static void startBrowser() {
        browser = new Browser();
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.close();
        }
    }

    @AfterEach
    void leave() {
        browser.driver.get("about:blank");
    }

    @Test
    void aResizeThatIsUnderWayIsShown() {
        ResizeRun run = ResizeRun.of(1, new Sizes(4, 256, 4, 256), ResizeRun.State.FOLLOWING, 0);
        try (var _ = serve(
                address, replacing("\"job\":", "\"resize\":" + Reply.json(run).body() + ",\"job\":"))) {
            open();
            assertThat(
                            browser.driver.executeAsyncScript(
                                    "import('/api.js').then(api => api.get('status')).then(status => arguments[0](status.resize?.sizes.bins))"))
                    .isEqualTo(256L);

            assertThat(browser.text("body"))
                    .as("the page during a resize")
                    .contains("The resize to 4 lanes and 256 bins is catching up.");
        }
    }

    @Test
    void aFrozenLeadersPageFindsItsSuccessor() {
        try (var _ = serve(address, leader.routes());
                var _ = serve(other, new ScriptedLeader().routes())) {
            open();
            CompletableFuture<Void> pause = new CompletableFuture<>();
            leader.gates.put("status", pause);
            try {
                browser.expect("#cluster.stale");

                // The page gives a call up after 10 s.
                assertThat(Waits.until(
                                Duration.ofMinutes(1), Browser.POLL, () -> browser.isShown("#cluster:not(.stale)")))
                        .as("the page has found the new leader")
                        .isTrue();
                assertThat(browser.driver.getCurrentUrl()).isEqualTo(other + "/");
            } finally {
                pause.complete(null);
            }
        }
    }

    @Test
    void aStalledWorkerHasNoLatencyOfZero() {
        leader.lagMs = 24_000;
        try (var _ = serve(address, replacing("\"p99Us\":12000", "\"p99Us\":0"))) {
            open();
            browser.click("[data-worker=worker-0]");
            browser.expect("#worker-facts", "p99", "24 s");

            assertThat(browser.text("#worker-facts"))
                    .as("the p99 of a worker without output")
                    .doesNotContainPattern("p99\\s+0 ms");
        }
    }

    @Test
    void countsSayThatTheyBeginAtTheResize() {
        try (var _ = serve(address, replacing("\"resizedMs\":0", "\"resizedMs\":1"))) {
            open();
            assertThat(browser.text("#totals")).contains("Rejected since the resize");
        }
    }

    @Test
    void aDeadWorkerIsAmongTheProblems() {
        try (var _ = serve(address, replacing("\"alive\":true", "\"alive\":false"))) {
            open();
            assertThat(browser.text("body")).contains("worker-0 is down");
        }
    }

    @Test
    void anotherClustersCoordinatorIsNoPeer() {
        Config foreign = Config.empty()
                .with(Map.of("api", other.toString(), "api-port", "" + other.getPort(), "listen", other.getHost()));
        try (var _ = serve(address, leader.routes())) {
            open();
            try (var _ = ApiServer.start(
                    foreign, new ApiHandler("foreign", foreign, Token.random(), () -> Standing.LEADS, List.of()))) {
                assertThat(findsPeer()).isFalse();
            }
            try (var _ = serve(other, List.of())) {
                assertThat(findsPeer()).isTrue();
            }
        }
    }

    private boolean findsPeer() {
        return Boolean.TRUE.equals(browser.driver.executeAsyncScript(
                "import('/api.js').then(api => api.firstPeer([new URL(arguments[0])])).then(link => arguments[1](link !== null))",
                other.toString()));
    }

    /// The leader's routes, with a part of their JSON replaced.
    private List<Route> replacing(String old, String next) {
        return leader.routes().stream()
                .map(route -> new Route(route.method(), route.path(), route.access(), route.arguments(), call -> {
                    Reply reply = route.handler().apply(call);
                    return new Reply(
                            reply.status(),
                            reply.contentType(),
                            reply.body().replace(",\"resize\":null", "").replace(old, next));
                }))
                .toList();
    }

    private ApiServer serve(URI at, List<Route> routes) {
        Config config = Config.empty()
                .with(Map.of("api", address + "," + other, "api-port", "" + at.getPort(), "listen", at.getHost()));
        return ApiServer.start(
                config,
                new ApiHandler(
                        "coordinator-" + (at.equals(address) ? 0 : 1), config, TOKEN, () -> Standing.LEADS, routes));
    }

    private void open() {
        browser.driver.get(Dashboard.link(address, TOKEN).toString());
        browser.expect("#cluster");
    }
}
