package dev.tidewater.node.http;

import static dev.tidewater.node.http.Browser.PATIENCE;
import static dev.tidewater.node.http.Browser.POLL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.coordinator.view.ScheduleView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.local.Ports;
import java.net.URI;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/// The dashboard in a real browser, served by the real HTTP layer, over a made-up cluster.
@Tag("slow")
class DashboardTest {
    private static final Token TOKEN = new Token("a+token&with=odd#characters%");
    private static Browser browser;

    private final ScriptedLeader leader = new ScriptedLeader();
    private final URI address = URI.create("http://127.0.0.1:" + Ports.free().base());
    private final URI other = URI.create("http://127.0.0.2:" + address.getPort());
    private ApiServer server;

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

    @BeforeEach
    void serve() {
        Config config = Config.empty().with(Map.of("api", address + "," + other, "api-port", "" + address.getPort()));
        server = ApiServer.start(
                config, new ApiHandler("coordinator-0", config, TOKEN, () -> Standing.LEADS, leader.routes()));
    }

    @AfterEach
    void leave() {
        leader.gates.values().forEach(gate -> gate.complete(null));
        browser.run("sessionStorage.clear()");
        browser.driver.get("about:blank");
        browser.errors();
        server.close();
    }

    @Test
    void theTokenIsAskedForOnce() {
        browser.driver.get(address.toString());
        browser.type("#token", Token.random().reveal(), Keys.ENTER);
        browser.expect("#refused");
        assertThat(browser.isShown("#cluster")).isFalse();

        browser.type("#token", TOKEN.reveal(), Keys.ENTER);
        browser.expect("#job", "fleet");
        browser.driver.navigate().refresh();
        browser.expect("#job", "fleet");

        browser.click("#sign-out");
        browser.driver.navigate().refresh();
        browser.expect("#sign-in");
    }

    @Test
    void aDrainIsPreviewedThenFollowedPausedAndCancelled() {
        open();
        assertThat(browser.driver.getCurrentUrl()).isEqualTo(address + "/");
        browser.click("[data-worker=worker-3]");
        browser.click("#drain");
        browser.expect("#preview", "300 bins with 3 GiB", "42 s", "300 → 0", "95% → 0%", "2 GiB to copy");
        browser.expect("#preview-warnings", "worker-2 (130% busy) could not keep up");
        assertThat(leader.commands).containsExactly("drain {dryRun=true, worker=worker-3}");

        browser.click("#preview-start");
        browser.expect("#plan", "Drain worker-3", "100 of 300 steps done", "and 100 more");
        browser.expect("#plan-steps tbody tr:first-child", "waits for a copy of fleet");
        browser.expect("[data-worker=worker-3]", "draining");
        browser.click("#pause");
        browser.expect("#plan-state", "paused");
        browser.click("#resume");
        browser.expect("#plan-state", "running");
        browser.click("#cancel");
        browser.answer(true);
        browser.expect("#plan-state", "cancelled");
        browser.click("#undrain");
        browser.expect("#worker-state", "up");

        assertThat(leader.commands)
                .containsExactly(
                        "drain {dryRun=true, worker=worker-3}",
                        "plan/apply {preview=p1-4}",
                        "plan/pause {id=7}",
                        "plan/resume {id=7}",
                        "plan/cancel {id=7}",
                        "undrain {worker=worker-3}");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void closingAPreviewStartsNothingAndOtherCommandsArrive() {
        leader.planState = Plan.State.SAVED;
        open();
        browser.click("#rebalance");
        browser.click("#preview-close");
        browser.click("#apply");
        browser.expect("#plan-state", "running");
        browser.click("#autopilot");
        browser.expect("#autopilot[aria-checked=true]");
        browser.click("#rebalance");
        browser.click("#preview-start");
        browser.click("#autopilot");
        browser.expect("#autopilot[aria-checked=false]");

        assertThat(leader.commands)
                .containsExactlyInAnyOrder(
                        "rebalance {dryRun=true}",
                        "plan/apply {id=7}",
                        "autopilot {on=true}",
                        "rebalance {dryRun=true}",
                        "plan/apply {preview=p1-4}",
                        "autopilot {on=false}");
    }

    @Test
    void aThousandWorkersFitOnOneScreen() throws Exception {
        leader.workers = 1_000;
        leader.planState = Plan.State.RUNNING;
        open();
        browser.expect("#totals", "997 of 1,000");

        assertThat(browser.count("#heat-map button")).isEqualTo(1_000);
        assertThat(browser.count("#heat-map .bad")).isEqualTo(3);
        assertThat((Number) browser.run("return document.querySelector('#heat-map').offsetHeight"))
                .matches(height -> height.intValue() < 400);
        assertThat(colour("worker-100")).isEqualTo(colour("worker-3")).isNotEqualTo(colour("worker-4"));
        assertThat(browser.count("#chart rect.moving")).isEqualTo(2);
        assertThat(browser.count("#chart .takeover")).isEqualTo(1);
        browser.expect("#stages", "5 s behind");
        browser.click("[data-worker=worker-100]");
        browser.screenshot(Path.of("target", "dashboard-1000.png"));

        browser.type("#find", "worker-973");
        browser.expect("#worker", "worker-973", "95%");
        assertThat(browser.count("#heat-map button:not(.unwanted)")).isEqualTo(1);
    }

    @Test
    void usersTextStaysText() {
        String markup = "<img id=injected src=x>&amp;\"";
        leader.usersText = markup;
        leader.planState = Plan.State.RUNNING;
        leader.refuses = true;
        open();
        browser.type("#key", markup + " é&stage=1", Keys.ENTER);
        browser.expect("#key-answer pre", markup + " é&stage=1");
        browser.expect("#key-answer", "77", "worker-1");
        browser.click("#rebalance");

        for (String place : new String[] {
            "#job",
            "#problems",
            "#stages",
            "#sinks",
            "#hot-keys",
            "#operators",
            "#rejects",
            "#counters",
            "#plan",
            "#key-answer h3",
            "#failure"
        }) {
            browser.expect(place, markup);
        }
        assertThat(browser.count("#injected")).isZero();
        assertThatThrownBy(() -> browser.run("document.body.innerHTML = 'x'")).hasMessageContaining("TrustedHTML");
    }

    @Test
    void figuresAreMarkedStaleUntilALeaderAnswersAgain() {
        open();
        leader.answers = false;
        browser.expect("#offline", "An election is under way.");
        browser.expect("#cluster.stale");

        leader.workers = 5;
        leader.answers = true;
        browser.expect("#cluster:not(.stale) [data-worker=worker-4]");
        assertThat(browser.isShown("#offline")).isFalse();
    }

    @Test
    void aCommandIsForThePlanThatWasChosen() {
        leader.planState = Plan.State.RUNNING;
        leader.otherState = Plan.State.RUNNING;
        open();
        browser.expect("#plan-title", "8.");
        CompletableFuture<Void> gate = hold("plans");
        browser.type("#plan-choice", Keys.DOWN);
        assertThat(browser.isShown("#cancel"))
                .as("before the chosen plan has come")
                .isFalse();
        gate.complete(null);

        browser.click("#cancel");
        assertThat(browser.answer(false)).contains("plan 7.");
        browser.click("#cancel");
        browser.answer(true);
        browser.expect("#plan-state", "cancelled");
        assertThat(leader.commands).containsExactly("plan/cancel {id=7}");
    }

    @Test
    void thePanelKeepsItsPlanWhenThatEndsAndSaysHowItEnded() {
        leader.planState = Plan.State.RUNNING;
        leader.startAtMs = System.currentTimeMillis() + 3_600_000;
        leader.schedules = List.of(new ScheduleView("02:00", "Europe/Berlin", 0));
        open();
        browser.expect("#plan-state", "scheduled");
        browser.expect("#schedules", "every day at 02:00 (Europe/Berlin)");

        leader.rolledBack = 4;
        leader.planState = Plan.State.FINISHED;
        leader.otherState = Plan.State.RUNNING;
        browser.expect("#other-plans", "8.");
        browser.expect("#plan-title", "7.");
        browser.expect("#plan-state.bad", "4 steps rolled back");
    }

    @Test
    void aQuestionThatStaysOpenThroughAResizeCancelsNoOtherPlan() {
        leader.planState = Plan.State.RUNNING;
        open();
        browser.click("#cancel");
        long laterMs = leader.createdMs + 1;
        leader.createdMs = laterMs;
        leader.resizedMs = laterMs;
        browser.answer(true);

        browser.expect("#failure", "Plan 7 is another plan now");
        browser.expect("#resize", "The resize took over at");
        assertThat(leader.commands).isEmpty();
    }

    @Test
    void aDoubleClickIsOneCommand() {
        leader.planState = Plan.State.RUNNING;
        open();
        browser.doubleClick("#pause");
        browser.expect("#resume:not([aria-disabled=true])");
        browser.doubleClick("#autopilot");
        browser.expect("#autopilot[aria-checked=true]:not([aria-disabled=true])");

        assertThat(leader.commands).containsExactly("plan/pause {id=7}", "autopilot {on=true}");
    }

    @Test
    void whatIsNotKnownIsNotShownAsZero() {
        open();
        browser.expect("#totals", "Bins without a standby\n17");
        browser.click("[data-worker=worker-2]");
        browser.expect("#worker-facts", "Lag\n–", "p99\n–");

        leader.eventsPerSecond = 0;
        leader.hasProblem = false;
        browser.expect("#stages", "with no input now");
        leader.running = false;
        browser.expect("#totals", "Lag\nunknown");
        browser.expect("#stages", "5 s behind");
    }

    @Test
    void aFrozenCoordinatorsPageSaysSoAndLeadsToAnother() {
        Config config = Config.empty()
                .with(Map.of("api", other.toString(), "api-port", "" + other.getPort(), "listen", other.getHost()));
        try (var _ = ApiServer.start(
                config,
                new ApiHandler("coordinator-1", config, TOKEN, () -> Standing.LEADS, new ScriptedLeader().routes()))) {
            open();
            var _ = hold("status");
            browser.expect("#cluster.stale");
            browser.click("#offline a");

            browser.expect("#cluster:not(.stale)");
            assertThat(browser.driver.getCurrentUrl()).isEqualTo(other + "/");
        }
    }

    @Test
    void aLateAnswerDoesNotReplaceThatOfALaterLookup() {
        open();
        CompletableFuture<Void> gate = new CompletableFuture<>();
        leader.gates.put("slow", gate);
        browser.type("#key", "slow", Keys.ENTER);
        browser.type("#key", "er", Keys.ENTER);
        browser.expect("#key-answer", "“slower” in stage 0, as it was at");

        gate.complete(null);
        leader.workers = 5;
        browser.expect("[data-worker=worker-4]");
        assertThat(browser.text("#key-answer pre")).isEqualTo("slower");
    }

    @Test
    void anOldPollDoesNotUndoACommand() {
        open();
        CompletableFuture<Void> gate = hold("status");
        browser.click("#autopilot");
        browser.expect("#autopilot[aria-checked=true]");

        leader.held.clear();
        leader.gates.put("status", new CompletableFuture<>());
        gate.complete(null);
        assertThat(Waits.until(PATIENCE, POLL, () -> leader.held.contains("status")))
                .isTrue();
        assertThat(browser.count("#autopilot[aria-checked=true]")).isOne();
    }

    @Test
    void aNameThatIsNoWorkersChoosesNoneAndSigningOutClearsAFailure() {
        leader.refuses = true;
        open();
        browser.type("#find", "worker-12");
        assertThat(browser.isShown("#drain")).isFalse();

        browser.click("#rebalance");
        browser.expect("#failure");
        browser.click("#sign-out");
        assertThat(browser.isShown("#failure")).isFalse();
    }

    @Test
    void theFocusStaysWithThePlanAndAStepCanBeReadOnAPhone() {
        leader.planState = Plan.State.RUNNING;
        open();
        browser.type("#pause", Keys.ENTER);
        browser.expect("#plan h3:focus");

        browser.run("document.querySelector('#plan-steps').style.width = '250px'");
        assertThat((Number) browser.run("return document.querySelector('#plan-steps td:last-child').offsetWidth"))
                .matches(width -> width.intValue() >= 140);
    }

    @Test
    void amongFourHundredWorkersThePageNamesTheSlowOneTheHotKeyAndTheRejects() {
        leader.workers = 400;
        leader.otherState = Plan.State.RUNNING;
        open();

        browser.expect("#glance-machines", "worker-197 is hot", "120%", "worker-1 is slow: its disk is slow");
        browser.expect("#glance-waits", "Stage 0: processor time (40% of the time, on worker-3)");
        browser.expect("#glance-plans", "8. Rebalance, running: 300 bins, because fleet");
        browser.expect("#glance-wishes", "wants 402 workers", "pinned to 1 worker");
        browser.expect("[data-worker=worker-197].hot");
        assertThat((Number) browser.run("return document.querySelector('#glance').getBoundingClientRect().bottom"))
                .matches(bottom -> bottom.intValue() < 600, "on a laptop's first screen");

        browser.expect("#ranking", "worker-1\t", "slow", "worker-391\t95%");
        browser.expect("#hot-keys", "“fleet”\t20%\t0.500\tworker-3");
        browser.expect("#hot-bins", "77\t410K/s");
        browser.expect("#stages", "0: fleet\t2M/s\t2.500", "processor time (40% of the time, on worker-3)");
        browser.expect("#sinks", "250 ms");
        browser.expect("#totals", "Rejected\n628");
        browser.expect("#rejects", "unreadable value\t600", "no key\t28", "fleet.rejects");
        browser.type("#find", "WORKER-1");
        browser.expect("#worker-facts", "its disk is slow", "state 70%");
        browser.type("#find", "x");
        browser.expect("#no-worker");
        assertThat(browser.errors()).isEmpty();
    }

    @Test
    void thePageIsGreenOnlyWhileAllIsKnownToBeWell() {
        leader.hasProblem = false;
        open();
        browser.expect("#health.warn", "worker-2 down");

        leader.lagUnknown = true;
        leader.hasFaults = false;
        browser.expect("#health.warn", "waiting for figures");
        browser.expect("#totals", "Lag\nunknown");

        leader.eventsPerSecond = 0;
        leader.lagMs = 60_000;
        leader.lagUnknown = false;
        browser.expect("#health.warn", "60 s behind");
        assertThat(browser.text("#stages")).doesNotContain("no input");

        leader.lagMs = 3;
        browser.expect("#health.good", "running");
    }

    @Test
    void parkedInputsAndSavepointsAreShown() {
        leader.stuck = List.of(new StuckView(
                "a1b2",
                StuckView.State.PARKED,
                0,
                77,
                "<b>",
                "an event",
                0,
                "worker-3",
                "it loops",
                0,
                List.of("Job.run")));
        leader.savepoints = new SavepointsView(
                List.of(
                        new SavepointRun(1, "s3://saved/1", false, SavepointRun.State.WHOLE, 5, 9, 2 << 20, null),
                        new SavepointRun(2, "s3://saved/2", false, SavepointRun.State.FAILED, 0, 0, 0, "no room")),
                null,
                0,
                0,
                0);
        open();

        browser.expect("#health.bad", "1 input parked");
        browser.expect("#stuck", "a1b2: parked", "“<b>”", "it loops", "Job.run");
        browser.expect("#savepoints", "s3://saved/1\twhole, 2 MiB", "s3://saved/2\tfailed: no room");
    }

    @Test
    void aRebalanceCanStartLaterOrEveryDay() {
        open();
        browser.click("#rebalance");
        browser.expect("#preview-at");
        browser.run("document.querySelector('#preview-at').value = '2040-01-02T03:04'");
        browser.type("#preview-start", Keys.ENTER);
        browser.expect("#plan-state", "running");
        browser.expect("#plans-title:focus");

        browser.click("#daily summary");
        browser.run("document.querySelector('#daily-at').value = '02:00'");
        browser.run("document.querySelector('#daily-zone').value = 'Asia/Tokyo'");
        browser.click("#daily-add");
        browser.click("#schedules:not([aria-disabled=true]) button");
        browser.expect("#plans-title:focus");

        long atMs = LocalDateTime.of(2040, 1, 2, 3, 4)
                        .atZone(ZoneId.systemDefault())
                        .toEpochSecond()
                * 1000;
        assertThat(leader.commands)
                .containsExactly(
                        "rebalance {dryRun=true}",
                        "plan/apply {preview=p1-4, startAtMs=" + atMs + "}",
                        "schedule/add {at=02:00, zone=Asia/Tokyo}",
                        "schedule/remove {at=02:00, zone=Asia/Tokyo}");
    }

    @Test
    void onAPhoneNothingIsWiderThanThePageAndATapOrAKeyReadsTheChart() {
        leader.planState = Plan.State.RUNNING;
        var _ = browser.driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
        try {
            open();
            browser.type("#key", "k".repeat(300) + " ", Keys.ENTER);
            browser.expect("#key-answer", "kk ” in stage 0");
            assertThat(browser.run("""
                            return [...document.querySelectorAll('html, #plan-steps')]
                                .map(each => each.scrollWidth - each.clientWidth)
                            """)).isEqualTo(List.of(0L, 0L));

            browser.run("""
                    for (const type of ['pointerdown', 'pointerleave']) {
                      document.querySelector('#chart').dispatchEvent(new PointerEvent(type, {pointerType: 'touch', clientX: 200}));
                    }
                    """);
            String tapped = browser.text("#reading");
            browser.type("#chart", Keys.LEFT);
            assertThat(List.of(tapped, browser.text("#reading")))
                    .doesNotHaveDuplicates()
                    .allMatch(text -> text.contains("p99"));
        } finally {
            var _ = browser.driver.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void theChartOutlastsAChangeOfLeader() {
        open();
        browser.expect("#chart .takeover");
        leader.historySeconds = 5;
        leader.eventsPerSecond = 0;
        leader.hasProblem = false;
        browser.expect("#stages", "with no input now");

        assertThat(browser.count("#chart .takeover")).isOne();
    }

    /// Returns once a poll waits for this call.
    private CompletableFuture<Void> hold(String call) {
        CompletableFuture<Void> gate = new CompletableFuture<>();
        leader.gates.put(call, gate);
        assertThat(Waits.until(PATIENCE, POLL, () -> leader.held.contains(call)))
                .isTrue();
        return gate;
    }

    private void open() {
        browser.driver.get(Dashboard.link(address, TOKEN).toString());
        browser.expect("#cluster");
    }

    private static Object colour(String worker) {
        return browser.run(
                "return getComputedStyle(document.querySelector(arguments[0])).backgroundColor",
                "[data-worker=" + worker + "]");
    }

    @Test
    void aFailedCommandsErrorOutlastsALostConnection() {
        leader.refuses = true;
        open();
        browser.click("#rebalance");
        browser.expect("#failure");
        leader.answers = false;
        browser.expect("#cluster.stale");
        leader.answers = true;
        browser.expect("#cluster:not(.stale)");

        assertThat(browser.isShown("#failure")).isTrue();
    }

    @Test
    void aTimeThatHasPassedStartsNothing() {
        open();
        browser.click("#rebalance");
        browser.expect("#preview-at");
        browser.run("document.querySelector('#preview-at').value = '2020-01-02T02:00'");
        browser.click("#preview-start");

        browser.expect("#preview-at:invalid");
        assertThat(leader.commands).containsExactly("rebalance {dryRun=true}");
    }

    @Test
    void theReadOnlyTokenIsToldOnlyWhyItIsRefused() {
        browser.driver.get(Dashboard.link(address, TOKEN.readOnly()).toString());
        browser.expect("#offline", "can only read");

        assertThat(browser.run("return document.querySelector('#offline').textContent"))
                .asString()
                .doesNotContain("No answer");
    }
}
