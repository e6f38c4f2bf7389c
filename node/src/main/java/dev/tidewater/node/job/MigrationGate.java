package dev.tidewater.node.job;

import dev.tidewater.core.coordinator.cluster.ClusterState;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.StoredAmendments.Migrated;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.stream.Stream;

/// Keeps a job that Tidewater 0.1.0 created from running before `tidewater migrate`, unless that would change nothing.
public final class MigrationGate {
    /// Only the store can tell whether Kafka has lost a migration.
    public static final class StoreAway extends UserError {
        StoreAway(IOException cause) {
            super("Cannot read in the store whether the job has been migrated: " + cause.getMessage(), cause);
        }
    }

    private MigrationGate() {}

    /// Throws [UserError] if the job has to be migrated first
    public static void check(JobRecord job, JobCode code, Layout layout, Config config) {
        if (job.spec().format() != Formats.FIRST || job.conversion() != null) {
            return;
        }
        VersionStore store = new VersionStore(
                job, code, layout.graph(), job.store(config), Path.of(System.getProperty("java.io.tmpdir")));
        ClusterState cluster;
        try (KafkaLog log = KafkaLog.open(config.kafka().withFencing(Fencing.MARKER))) {
            cluster = new StoredLedgers(log, layout).cluster();
        }
        findStored(job, config).ifPresent(lost -> {
            throw repair(job, lost, cluster, config);
        });
        if (hasBeenPassedBy(cluster)) {
            return;
        }
        Stream<JobCode> later = cluster.upgrades().stream()
                .filter(version -> version.rules() < Rules.FIFTH)
                .map(version -> store.recipe(version.id()))
                .filter(recipe -> recipe.jar() != null)
                .map(recipe -> store.codeOf(recipe, Rules.FIRST));
        Optional<String> reason = job.spec().startOffsets().isEmpty()
                ? Stream.concat(Stream.of(code), later)
                        .flatMap(each -> reasonIn(each).stream())
                        .findFirst()
                : Optional.of("has a bridge");
        if (reason.isPresent()) {
            throw new UserError(
                    ("The job '%s' was created by Tidewater 0.1.0 and %s, so it has to be converted. Stop all of its nodes,"
                                    + " and run `tidewater migrate`. Until you begin that, the earlier release can still run it.")
                            .formatted(job.name(), reason.get()));
        }
    }

    private static Optional<Migrated> findStored(JobRecord job, Config config) {
        try (CheckpointStore store = new ClaimedStore(CheckpointStore.attach(job.store(config)), job.id())) {
            return new StoredAmendments(store).findMigration();
        } catch (IOException e) {
            throw new StoreAway(e);
        }
    }

    /// A migration names offsets, so it holds only while the other logs still reach past it.
    private static UserError repair(JobRecord job, Migrated lost, ClusterState cluster, Config config) {
        if (cluster.format() < Formats.FIFTH) {
            return new UserError(
                    "Kafka has gone back to before the job '%s' was migrated. Stop all of its nodes, and run `tidewater migrate` as before."
                            .formatted(job.name()));
        }
        try (Topics topics = Topics.open(config.kafka())) {
            job.amend(topics, lost::applyTo);
        }
        return new UserError(
                "Kafka had lost the migration of the job '%s', which has now been put back from the store. Start again."
                        .formatted(job.name()));
    }

    /// Whether all of a job's nodes have run 0.5.0 or a later release, which settles that it needed no conversion. The
    /// format does not show that, since a leader raises it before any worker has passed this gate.
    public static boolean hasBeenPassedBy(ClusterState cluster) {
        return cluster.upgrades().stream().anyMatch(version -> version.rules() >= Rules.FIFTH);
    }

    private static Optional<String> reasonIn(JobCode code) {
        JarSurvey survey = new JarSurvey(code.jar());
        if (survey.usesJsonOrAvro()) {
            return Optional.of("uses JSON or Avro");
        }
        if (code.jar() != null && !isUsual(Hosting.MACHINE)) {
            return Optional.of("would lose this machine's time zone and locale (%s, %s)"
                    .formatted(
                            Hosting.MACHINE.zone(),
                            Hosting.MACHINE.formatLocale().toLanguageTag()));
        }
        return survey.shadowing().map(name -> "has a library in its jar that Tidewater has too (" + name + ")");
    }

    /// A machine with no locale of its own gives plain English, which formats as that of the US does.
    private static boolean isUsual(JobEnvironment machine) {
        return TimeZone.getTimeZone(machine.zone()).toZoneId().normalized().equals(ZoneOffset.UTC)
                && Set.of(Locale.US, Locale.ENGLISH)
                        .containsAll(List.of(machine.locale(), machine.displayLocale(), machine.formatLocale()));
    }
}
