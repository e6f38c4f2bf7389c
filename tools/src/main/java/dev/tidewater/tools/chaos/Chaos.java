package dev.tidewater.tools.chaos;

import dev.tidewater.node.local.Ports;
import dev.tidewater.tools.verify.KafkaLogs;
import java.nio.file.Path;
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
            Subject subject,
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
    /// Events that were due this long before a fault may still be caught by it.
    private static final long IN_FLIGHT_MS = 200;

    private Chaos() {}

    static Report run(Settings settings, Consumer<String> progress) throws InterruptedException {
        try (Subject subject = settings.subject();
                Rig rig = Rig.start(settings, progress);
                Witness witness = new Witness(
                        subject,
                        rig.cluster(),
                        rig.kafka(),
                        rig.nodes().workers(),
                        settings.dir(),
                        settings.seed(),
                        settings.eventsPerSecond(),
                        progress)) {
            List<Report.Outage> outages = inject(settings, rig, witness, progress);
            subject.checkOwnInput(rig.cluster(), new KafkaLogs(rig.kafka()))
                    .ifPresent(why -> witness.fail(Promise.SAVED, why));
            return witness.judge(outages);
        }
    }

    private static List<Report.Outage> inject(Settings settings, Rig rig, Witness witness, Consumer<String> progress)
            throws InterruptedException {
        List<Incident> incidents = Incident.draw(settings.seed(), settings.faults(), settings.kinds(), rig.nodes());
        Storm storm = new Storm(
                rig, witness::overload, settings.atOnce(), progress, why -> witness.fail(Promise.RESUMES, why));
        List<Report.Outage> outages = new ArrayList<>();
        int round = settings.atOnce() == 1 ? 1 : ROUND;
        boolean flows = witness.awaitOutput();
        for (int done = 0; flows && done < incidents.size(); done += round) {
            List<Storm.Strike> strikes = storm.run(incidents.subList(done, Math.min(done + round, incidents.size())));
            flows = witness.awaitOutput();
            strikes.forEach(strike -> outages.add(new Report.Outage(
                    strike.fault(), witness.longestWaitMs(strike.fromMs() - IN_FLIGHT_MS, strike.toMs()))));
        }
        return outages;
    }
}
