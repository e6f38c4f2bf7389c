package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.Consent;
import dev.tidewater.node.job.VersionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = {
            "Has new code or parameters take over the running job's state at a logical time.",
            "It may add and remove operators, sinks, stages and sources.",
            "Earlier input keeps its version, also when it is replayed. A version that does not fit the state is refused."
        })
final class UpgradeCommand extends Action {
    @Mixin
    final ClusterOptions where = new ClusterOptions();

    @Option(names = "--job", paramLabel = "FILE.jar", description = "Default: the newest version's code.")
    @Nullable
    Path jar;

    @Option(
            names = "--param",
            paramLabel = "NAME=VALUE",
            description = "Sets a parameter. The others keep their values. Repeatable.")
    final Map<String, String> params = new LinkedHashMap<>();

    @Option(names = "--drop-param", paramLabel = "NAME", description = "Leaves a parameter out. Repeatable.")
    final List<String> dropped = new ArrayList<>();

    @Option(names = "--at", paramLabel = "TIME", description = Times.FORMS + ". Default: in 5 seconds.")
    @Nullable
    String at;

    @Option(
            names = "--same-meaning",
            paramLabel = "NAME",
            split = ",",
            description =
                    "States that the job's own codecs read the stored bytes of these stages and states (OPERATOR/STATE) as before.")
    final List<String> sameMeaning = new ArrayList<>();

    @Option(
            names = "--revive",
            paramLabel = "OPERATOR/STATE",
            split = ",",
            description = "Lets a longer time to live bring back these states' expired values that are still stored.")
    final List<String> revived = new ArrayList<>();

    @Option(
            names = "--drop-state",
            paramLabel = "OPERATOR[/STATE]",
            split = ",",
            description =
                    "Gives up what these hold, with an operator's timers and open windows. One that the new version still has starts empty.")
    final List<String> droppedState = new ArrayList<>();

    @Option(names = "--dry-run", description = "Only checks that the version fits.")
    boolean dryRun;

    @Option(names = "--wait", description = "Returns once every lane has recorded its time, and that time has come.")
    boolean wait;

    @Override
    public void run() {
        if (jar == null && params.isEmpty() && dropped.isEmpty() && droppedState.isEmpty()) {
            throw misuse("Say what changes: --job, --param, --drop-param or --drop-state.");
        }
        if (at != null && !droppedState.isEmpty()) {
            throw misuse(
                    "--drop-state cannot be called off by a later upgrade, so it takes no --at. Give it when its time has come.");
        }
        long atMs = at == null ? 0 : parse("--at", at, Times::parse);
        if (dryRun && atMs != 0 && atMs < System.currentTimeMillis()) {
            throw new UserError("That time has passed, and old input keeps its version.");
        }
        Cluster cluster = where.open();
        Operator operator = cluster.operator();
        UpgradesView upgrades = operator.status().upgrades();
        VersionStore versions = cluster.versions();
        VersionStore.Draft draft = versions.draft(
                upgrades,
                Upgrading.read(jar),
                changed(versions.newest(upgrades.versions())),
                new Consent(sameMeaning, revived, droppedState),
                atMs == 0 ? System.currentTimeMillis() : atMs);
        Upgrading upgrading = new Upgrading(cluster, upgrades, draft, this::say);
        upgrading.describe();
        if (!dryRun) {
            upgrading.finish(atMs, wait);
        }
    }

    private Map<String, String> changed(VersionStore.Recipe before) {
        Map<String, String> all = new TreeMap<>(before.params());
        for (String name : dropped) {
            if (all.remove(name) == null) {
                throw new UserError("The job was given no parameter '%s', only %s.".formatted(name, all.keySet()));
            }
        }
        all.putAll(params);
        return all;
    }

    /// Where the newest upgrade stands. There must be one.
    static String inWords(UpgradesView view) {
        JobVersion newest = view.versions().getLast();
        return "Version %d runs from %s%s%s."
                .formatted(
                        newest.number(),
                        Times.text(newest.fromMs()),
                        view.latestMs() > newest.fromMs()
                                ? ", or in lanes that heard of it late from " + Times.text(view.latestMs())
                                        + " at the latest"
                                : "",
                        view.lanesPending() > 0
                                ? "; %d lanes have yet to record it".formatted(view.lanesPending())
                                : "");
    }
}
