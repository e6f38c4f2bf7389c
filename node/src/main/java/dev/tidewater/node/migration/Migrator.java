package dev.tidewater.node.migration;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.migration.SentOutput.Comparison;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.TrialReplay;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.SourceLimits;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.CommandClock;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.JobWrites;
import dev.tidewater.node.job.MigrationGate;
import dev.tidewater.node.job.OldJob;
import dev.tidewater.node.job.StoredLedgers;
import dev.tidewater.state.store.CheckpointStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/// One run of `tidewater migrate`. All checks come before the first write, and again behind the fences. The amendment
/// of the job's record comes last, so a run that was cut short is simply given again.
public final class Migrator {
    /// No logical time is further ahead of a broker's clock.
    private static final long MOST_AHEAD_MS = 5 * Log.SKEW_MS;

    private final JobRecord job;
    private final Config config;
    private final MigrationRequest request;
    private final Consumer<String> progress;
    private final Topics topics;
    private final KafkaLog log;
    private final JobEnvironment environment;
    private final OldJob code;
    private final Layout layout;

    /// Returns the job's record as it is afterwards.
    public static JobRecord run(Config config, MigrationRequest request, Consumer<String> progress) {
        String name = OldJob.load(config, request.mendedJar()).job().name();
        try (Topics topics = Topics.open(config.kafka())) {
            new TopicSetup(topics)
                    .awaitBrokers(
                            config.find(Setting.BROKER_QUORUM).map(List::size).orElse(1));
            JobRecord job = JobRecord.read(topics, name)
                    .orElseThrow(() -> new UserError("%s has no job '%s'.".formatted(config.kafka(), name)));
            if (job.spec().migration() != null || job.spec().format() != Formats.FIRST) {
                progress.accept("The job '%s' %s."
                        .formatted(
                                name,
                                job.spec().migration() != null ? "has been migrated already" : "needs no migration"));
                return job;
            }
            try (KafkaLog log = KafkaLog.open(config.kafka().withFencing(Fencing.MARKER))) {
                return new Migrator(job, config, request, progress, topics, log).migrate();
            }
        }
    }

    private Migrator(
            JobRecord job,
            Config config,
            MigrationRequest request,
            Consumer<String> progress,
            Topics topics,
            KafkaLog log) {
        this.job = job;
        this.config = config;
        this.request = request;
        this.progress = progress;
        this.topics = topics;
        this.log = log;
        environment = request.environment().get();
        code = new OldJob(job, config, environment, request.mendedJar(), log);
        layout = new Layout(code.firstGraph(), job.spec());
    }

    private JobRecord migrate() {
        if (MigrationGate.hasBeenPassedBy(new StoredLedgers(log, layout).cluster())) {
            progress.accept("The job '%s' needs no migration.".formatted(job.name()));
            return job;
        }
        progress.accept("The job will keep the time zone %s and the locale %s."
                .formatted(environment.zone(), environment.formatLocale().toLanguageTag()));
        JobWrites writes = new JobWrites(topics, layout);
        writes.demandStopped();
        Migration planned = check();
        writes.demandNone();
        if (request.isDryRun()) {
            progress.accept("The job '%s' can be migrated. Nothing has changed.".formatted(job.name()));
            return job;
        }
        CommandClock clock = CommandClock.ask(topics, job.name());
        var _ = clock.presentMs(); // It refuses before anything has changed.
        SourceLimits.raise(topics, new Layout(layout.graph(), job.spec().after(planned)));
        progress.accept("Shutting out the nodes of earlier releases");
        try (KafkaLog fencing = KafkaLog.open(job.bind(config.kafka(), layout))) {
            new OldNodes(fencing, layout).shutOut();
        }
        Migration migration = checkAgain();
        long presentMs = clock.presentMs();
        JobRecord amended = job.amend(topics, code.prepare(migration.at(presentMs + MOST_AHEAD_MS)));
        progress.accept("The job '%s' has been migrated. Start it with this release.".formatted(job.name()));
        return amended;
    }

    private Migration check() {
        Map<LaneId, LaneLedger> ledgers = new LinkedHashMap<>();
        layout.lanes().forEach(lane -> ledgers.put(lane, new StoredLedgers(log, layout).of(lane)));
        Migration migration =
                new BridgeCutovers(topics, layout, ledgers, job.store(config)).read(request.mayRepeatRejects());
        checkCode();
        CodeCheck.demandSuccession(code.graphsFrom(oldestVersionIn(ledgers)));
        checkReplay(ledgers, new Layout(layout.graph(), job.spec().after(migration)));
        return migration;
    }

    /// A node that was only paused may have written between the first checks and its fences.
    private Migration checkAgain() {
        progress.accept("Checking again, now that none of them can write");
        try {
            return check();
        } catch (UserError e) {
            throw new UserError(
                    "A check has failed after the earlier releases were shut out, so they can no longer run the job."
                            + " No data is lost, and `migrate` can be given again. " + e.getMessage(),
                    e);
        }
    }

    /// The number of the first version that a replay from the checkpoints needs.
    private int oldestVersionIn(Map<LaneId, LaneLedger> ledgers) {
        return ledgers.entrySet().stream()
                .filter(lane -> layout.stage(lane.getKey().stage()).kind() != Stage.Kind.BRIDGE)
                .flatMap(lane -> lane.getValue().groups().stream())
                .mapToInt(group -> versionAt(group.status().current()))
                .min()
                .orElseThrow();
    }

    private static int versionAt(Checkpoint checkpoint) {
        return JobVersion.newestOf(checkpoint.versions().stream()
                        .filter(version -> version.fromMs() <= checkpoint.timeMs())
                        .toList())
                .number();
    }

    private void checkCode() {
        Optional<List<String>> obstacles = code.obstaclesToMended();
        if (obstacles.isEmpty()) {
            progress.accept(
                    "The job's own jar does not load, so only the replay can show that the new one fits its state.");
        }
        new CodeCheck(code.contents(), obstacles.orElse(List.of())).demand(request.converted());
    }

    /// A bin skips as many outputs as it has sent. A replay with others in their place would lose or repeat some.
    private void checkReplay(Map<LaneId, LaneLedger> ledgers, Layout migrated) {
        progress.accept("Replaying the input since the last checkpoints");
        Comparison found;
        try (CheckpointStore store = new ReadOnlyStore(CheckpointStore.attach(job.store(config)))) {
            found = new Replays(log, migrated, code::graph, ledgers, new Logbook(List.of()))
                    .<Comparison>run(job.id(), store, TrialReplay::result).values().stream()
                            .reduce(Comparison.NOTHING, Comparison::plus);
        }
        progress.accept("Of the outputs since then, %d are the same, %d have another value, and %d have no counterpart."
                .formatted(found.same(), found.changed(), found.unmatched()));
        if (found.unmatched() > 0 || (found.changed() > 0 && !request.acceptsChanges())) {
            throw new UserError(
                    ("The replay gives other output than was sent, as at %s, so nothing has changed. If that is not what you expect,"
                                    + " mend the code and give the new jar with --job. Otherwise %s.")
                            .formatted(
                                    found.example(),
                                    found.unmatched() == 0
                                            ? "add --accept-changes, and the outputs that were sent stay as they are"
                                            : "start the earlier release, and stop the job's input until it has taken its checkpoints"));
        }
    }
}
