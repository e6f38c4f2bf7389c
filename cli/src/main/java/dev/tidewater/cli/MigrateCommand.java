package dev.tidewater.cli;

import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.job.Hosting;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.migration.MigrationRequest;
import dev.tidewater.node.migration.Migrator;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.IllformedLocaleException;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "migrate",
        description = {
            "Converts a job that an old release created. Stop its workers and coordinators first.",
            "It checks the job's classes, replays the input since the last checkpoints, and changes nothing unless both pass."
                    + " Afterwards no earlier release can run the job. See docs/migrating.md."
        })
final class MigrateCommand extends Action {
    @Mixin
    final ClusterOptions where = new ClusterOptions();

    @Option(names = "--dry-run", description = "Makes every check, and changes nothing.")
    boolean dryRun;

    @Option(
            names = "--convert",
            paramLabel = "NAME",
            split = ",",
            description =
                    "A class or bridge whose differences, which this command lists, do the job no harm. Repeatable.")
    final Set<String> converted = new LinkedHashSet<>();

    @Option(
            names = "--job",
            paramLabel = "FILE.jar",
            description = "Mended code, which takes the place of the newest version's.")
    @Nullable
    Path jar;

    @Option(
            names = "--accept-changes",
            description =
                    "Goes on although the replay gives some outputs other values. Those that were sent stay as they are.")
    boolean acceptsChanges;

    @Option(
            names = "--repeat-rejects",
            description = "Where Kafka no longer shows whether a bridge has rejected a record, has it rejected again.")
    boolean mayRepeatRejects;

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description =
                    "The time zone that the workers had, such as Europe/Berlin. Default with --dir: this machine's.")
    @Nullable
    ZoneId zone;

    @Option(
            names = "--locale",
            paramLabel = "TAG",
            description = "The locale that the workers had, such as de-DE. Default with --dir: this machine's.")
    @Nullable
    String locale;

    @Override
    public void run() {
        Hosting.USUAL.install();
        Locale asked = locale == null ? null : parse("--locale", locale, MigrateCommand::localeOf);
        Config config = where.open().config();
        MigrationRequest request = new MigrationRequest(
                dryRun, jar, converted, acceptsChanges, mayRepeatRejects, () -> environment(config, asked));
        Optional<Path> local = where.directory();
        if (local.isPresent()) {
            LocalCluster.at(local.get(), progress()::println).migrate(config, request, this::say);
        } else if (config.find(Setting.KAFKA).isEmpty()) {
            throw misuse("A stopped job has no API to ask. Give --dir D or --config FILE.");
        } else {
            request.firstCodeOf(Migrator.run(config, request, this::say), config)
                    .ifPresent(mended -> say("Give every node %s as its `job` from now on.".formatted(mended)));
        }
    }

    private static Locale localeOf(String tag) {
        try {
            return new Locale.Builder().setLanguageTag(tag.replace('_', '-')).build();
        } catch (IllformedLocaleException e) {
            throw new IllegalArgumentException("give a language and a country, such as en-US", e);
        }
    }

    /// This process has the workers' defaults only on their machine, and only if their options set no others.
    private JobEnvironment environment(Config config, @Nullable Locale asked) {
        boolean isLikeWorkers = where.directory().isPresent()
                && !config.find(Setting.JAVA_OPTIONS).orElse("").contains("-Duser.");
        if (!isLikeWorkers && (zone == null || asked == null)) {
            throw misuse(
                    "The job keeps its workers' time zone and locale. Say which they had, as in --zone UTC --locale en-US.");
        }
        JobEnvironment machine = Hosting.MACHINE;
        String zoneId =
                zone == null ? machine.zone() : TimeZone.getTimeZone(zone).getID();
        return asked == null
                ? new JobEnvironment(zoneId, machine.locale(), machine.displayLocale(), machine.formatLocale())
                : new JobEnvironment(zoneId, asked, asked, asked);
    }
}
