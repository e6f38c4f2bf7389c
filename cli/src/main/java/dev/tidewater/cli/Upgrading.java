package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.internal.graph.Wiring;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.JobExtension;
import dev.tidewater.node.job.VersionStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The steps by which a version that fits becomes the job's next.
///
/// @param before the upgrades that it was made to follow
record Upgrading(Cluster cluster, UpgradesView before, VersionStore.Draft draft, Consumer<String> say) {
    private static final Duration POLL = Duration.ofMillis(200);

    static byte @Nullable [] read(@Nullable Path jar) {
        try {
            return jar == null ? null : Files.readAllBytes(jar);
        } catch (IOException e) {
            throw new UserError("Cannot read the jar: " + e, e);
        }
    }

    private int number() {
        return JobVersion.FIRST + before.versions().size() + 1;
    }

    void describe() {
        say.accept("Version %d fits the state: code %s, parameters %s."
                .formatted(
                        number(),
                        draft.recipe().fingerprint(),
                        UsersText.line(draft.recipe().params().toString())));
        draft.change().inWords().forEach(phrase -> say.accept("It " + phrase + "."));
        if (draft.change().next().wiring().revision() > cluster.layout().revision()) {
            say.accept(
                    "For that, coordinators start again and workers reload their bins, so output pauses as in a takeover.");
        }
    }

    /// Has it take over at a time, or with 0 soon.
    void finish(long atMs, boolean waits) {
        Operator operator = cluster.operator();
        Wiring wiring = draft.change().next().wiring();
        int known = cluster.layout().revision();
        cluster.registerSinksOf(draft.change().next());
        String id = draft.store();
        Consumer<String> onDelay = reason -> say.accept("Waiting: " + reason);
        if (wiring.revision() > known) {
            operator.rewire(known, onDelay); // The job has to be running before it is extended.
            JobExtension.make(cluster.job(), cluster.layout(), wiring, cluster.kafka(), say);
        }
        if (wiring.revision() > operator.describe().wiring()) {
            operator.rewire(wiring.revision(), onDelay);
        }
        JobVersion version = operator.upgrade(number(), id, atMs);
        say.accept(
                waits
                        ? UpgradeCommand.inWords(await(operator))
                        : "It takes over at " + Times.text(version.fromMs()) + ".");
    }

    /// Returns once the newest version runs in every lane.
    private static UpgradesView await(Operator operator) {
        while (true) {
            UpgradesView view = operator.status().upgrades();
            if (view.lanesPending() == 0 && System.currentTimeMillis() >= view.latestMs()) {
                return view;
            }
            Waits.sleep(POLL);
        }
    }
}
