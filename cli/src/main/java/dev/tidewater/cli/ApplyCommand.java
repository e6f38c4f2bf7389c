package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Release;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.JavaOptions;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.Consent;
import dev.tidewater.node.job.JobCode;
import dev.tidewater.node.job.JobCreation;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.VersionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "apply",
        description = {
            "Has the job run the code and parameters that the configuration names.",
            "It creates the job, upgrades it or does nothing, so give it at every release. It drops no state."
        })
final class ApplyCommand extends Action {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's configuration.")
    Path file = Path.of("");

    @Option(names = "--same-meaning", paramLabel = "NAME", split = ",", description = "As for `upgrade`.")
    final List<String> sameMeaning = new ArrayList<>();

    @Option(names = "--dry-run", description = "Only says what it would do, and checks that an upgrade fits.")
    boolean dryRun;

    @Option(names = "--wait", description = "As for `upgrade`.")
    boolean wait;

    @Override
    public void run() {
        Config config = JavaOptions.adopt(ConfigFile.read(file).config(ConfigFile.ALL));
        Release wanted = new Release(JobCode.load(config).fingerprint(), config.under(Setting.PARAM_PREFIX));
        Cluster cluster = new Cluster(config);
        JobRecord job = cluster.findJob().orElse(null);
        Release first = job == null ? wanted : new Release(job.fingerprint(), job.params());
        boolean isFirst = wanted.equals(first);
        if (dryRun && job == null) {
            JobCreation.check(config);
            say("It would create the job.");
            return;
        }
        if (isFirst && !dryRun) {
            // This also finishes a creation that was cut short.
            say(CreateCommand.finish(JobCreation.ensure(config, progress()::println), config));
        }
        if (!isFirst || (job != null && cluster.hasRun())) {
            apply(cluster, wanted, first);
        } else if (dryRun) {
            say("The job has this code and these parameters, so nothing changes.");
        }
    }

    private void apply(Cluster cluster, Release wanted, Release first) {
        UpgradesView upgrades = cluster.operator()
                .awaitStatus(reason -> say("Waiting: " + reason))
                .upgrades();
        VersionStore versions = cluster.versions();
        VersionStore.Recipe recipe = versions.newest(upgrades.versions());
        Release newest = new Release(recipe.fingerprint(), recipe.params());
        switch (wanted.stepFor(first, newest, Objects.requireNonNullElse(recipe.madeUnder(), 0) < Rules.SEVENTH)) {
            case NOTHING ->
                say("Version %d has this code and these parameters, so nothing changes."
                        .formatted(JobVersion.newestOf(upgrades.versions()).number()));
            case KEEP_NEWEST ->
                say("The configuration names the job's first version, as releases before 0.7.0 demanded, so the newest"
                        + " version stays. Name that one, or go back with `tidewater upgrade`.");
            case UPGRADE -> upgrade(cluster, versions, upgrades, wanted, newest);
        }
    }

    private void upgrade(
            Cluster cluster, VersionStore versions, UpgradesView upgrades, Release wanted, Release newest) {
        boolean hasCode = newest.fingerprint().equals(wanted.fingerprint());
        String job = cluster.config().get(Setting.JOB);
        if (!hasCode && !JobCode.isJar(job)) {
            throw new UserError("The job runs a jar, and cannot go back to the built-in code. Name a jar.");
        }
        VersionStore.Draft draft = versions.draft(
                upgrades,
                Upgrading.read(hasCode ? null : cluster.config().resolve(job)),
                wanted.params(),
                new Consent(sameMeaning, List.of(), List.of()),
                System.currentTimeMillis());
        Upgrading upgrading = new Upgrading(cluster, upgrades, draft, this::say);
        upgrading.describe();
        if (!dryRun) {
            upgrading.finish(0, wait);
        }
    }
}
