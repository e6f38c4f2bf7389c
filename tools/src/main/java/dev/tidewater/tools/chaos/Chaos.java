package dev.tidewater.tools.chaos;

import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.local.Ports;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.load.Shape;
import dev.tidewater.tools.load.Traffic;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/// One run: load and moves throughout, rounds of faults with a wait for output after each, and then the check.
final class Chaos {
    /// What to run.
    ///
    /// @param atOnce how many faults may overlap; with 1, output must resume after each, so its outage is its own
    /// @param overrides the cluster's settings, as its configuration file names them
    record Settings(
            Path dir,
            Ports ports,
            long seed,
            int faults,
            int atOnce,
            Set<Fault> kinds,
            int workers,
            int eventsPerSecond,
            Map<String, String> overrides) {}

    private static final int ROUND = 20;
    private static final Duration POLL = Duration.ofMillis(100);
    /// How long output may take to resume, and moves to end, once every fault is repaired.
    private static final Duration RECOVERY = Duration.ofMinutes(2);

    private static final Duration PATIENCE = Duration.ofSeconds(30);
    /// Events that were due this long before a fault may still be caught by it.
    private static final long IN_FLIGHT_MS = 200;

    private final Settings settings;
    private final Consumer<String> progress;
    private final Rig rig;
    private final Operator operator;
    private final Clients clients;
    private final Checker checker;
    private final List<Report.Outage> outages = new ArrayList<>();

    private Chaos(Settings settings, Consumer<String> progress, Rig rig, Clients clients) {
        this.settings = settings;
        this.progress = progress;
        this.rig = rig;
        this.clients = clients;
        operator = rig.cluster().operator();
        checker = new Checker(rig.cluster().layout(), new KafkaLogs(rig.kafka()), settings.dir(), PATIENCE);
    }

    static Report run(Settings settings, Consumer<String> progress) throws InterruptedException {
        Traffic traffic = new Traffic(settings.seed(), 4_000, 64, 4, Set.of(Shape.BAD_RECORDS, Shape.WRONG_PARTITION));
        try (Rig rig = Rig.start(settings, progress);
                Recording recording = Recording.in(
                        Unchecked.get(
                                () -> Files.createDirectories(settings.dir().resolve("recording"))),
                        rig.cluster().layout());
                Clients clients = new Clients(
                        rig.kafka(), rig.cluster().layout(), recording, traffic, settings.eventsPerSecond())) {
            Chaos chaos = new Chaos(settings, progress, rig, clients);
            try (Mover mover = new Mover(
                    chaos.operator, rig.cluster().layout(), rig.nodes().workers(), settings.seed())) {
                chaos.inject();
                chaos.settle(mover);
            }
            return chaos.check(recording);
        }
    }

    private void inject() throws InterruptedException {
        List<Incident> incidents = Incident.draw(settings.seed(), settings.faults(), settings.kinds(), rig.nodes());
        Storm storm = new Storm(rig, settings.atOnce(), progress, why -> fail(Promise.RESUMES, why));
        int round = settings.atOnce() == 1 ? 1 : ROUND;
        boolean flows = awaitOutput();
        for (int done = 0; flows && done < incidents.size(); done += round) {
            List<Storm.Strike> strikes = storm.run(incidents.subList(done, Math.min(done + round, incidents.size())));
            flows = awaitOutput();
            strikes.forEach(strike -> outages.add(new Report.Outage(
                    strike.fault(), clients.longestWaitMs(strike.fromMs() - IN_FLIGHT_MS, strike.toMs()))));
        }
    }

    private boolean awaitOutput() {
        long nowMs = System.currentTimeMillis();
        if (Waits.until(RECOVERY, POLL, () -> clients.haveOutputAfter(nowMs))) {
            progress.accept("Every stage has new output after " + (System.currentTimeMillis() - nowMs) + " ms");
            return true;
        }
        fail(Promise.RESUMES, "output did not resume within " + RECOVERY.toSeconds() + " s; status says " + status());
        return false;
    }

    private String status() {
        try {
            return operator.status().toString();
        } catch (UserError e) {
            return String.valueOf(e.getMessage());
        }
    }

    private void settle(Mover mover) throws InterruptedException {
        try {
            mover.finish();
            Waits.until(RECOVERY, POLL, () -> {
                var status = operator.status();
                return status.running() && status.movesPending() == 0;
            });
            checker.checkMoves(operator.moves());
            checker.checkOwners(operator.owners(true));
        } catch (UserError e) {
            fail(Promise.MOVES_END, "the coordinators cannot say: " + e.getMessage());
        }
    }

    private Report check(Recording recording) throws InterruptedException {
        clients.stopSending();
        progress.accept("Checking");
        Verdict received = checker.checkRecords(recording);
        clients.stopReceiving();
        return new Report(
                outages,
                clients.sent(),
                Recording.count(recording.acknowledged()),
                Recording.count(recording.doubtful()),
                received,
                checker.broken());
    }

    private synchronized void fail(Promise promise, String why) {
        progress.accept("BROKEN: " + why);
        checker.fail(promise, why);
    }
}
