package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Job;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Json;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.migration.MigrationRequest;
import dev.tidewater.node.migration.Migrator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `experiments/migration` does the same to a running job of the real 0.1.0.
@Tag("slow")
class MigrationTest {
    private static final String SOURCE = """
            import dev.tidewater.api.*;
            import java.util.*;

            public class Tagged implements Job {
                public record Tags(COLLECTION<Long> all) {}

                public String name() { return "tagged"; }

                public void define(Flow flow, Params params) {
                    flow.source("in", Codecs.strings(), Codecs.json(Tags.class))
                            .sessions("last", java.time.Duration.ofSeconds(1), Aggregate.reduce(Codecs.json(Tags.class), (a, b) -> b));
                }
            }
            """;
    private static final JobEnvironment TOKYO =
            new JobEnvironment("Asia/Tokyo", Locale.JAPAN, Locale.JAPAN, Locale.JAPAN);

    private final JobEnvironment before = JobEnvironment.current();

    @TempDir
    Path dir;

    @AfterEach
    void restoreDefaults() {
        before.install();
    }

    @Test
    void aJobIsRefusedUntilAMigrationHasPassedEveryCheck() throws Exception {
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1)) {
            Config config = configOf(jar("Set"), brokers);
            JobRecord old = createIn(Formats.FIRST, config);
            Path mended = jar("TreeSet");

            assertThatThrownBy(() -> JobCreation.ensure(config, _ -> {}))
                    .hasMessageContainingAll("uses JSON", "tidewater migrate");
            assertThatThrownBy(() -> migrate(config, false, null)).hasMessageEndingWith("--convert Tagged.Tags");
            assertThatThrownBy(() -> migrate(config, false, jar("List"), "Tagged.Tags"))
                    .hasMessageContaining("changed from Set<Long> to List<Long>");
            migrate(config, true, mended, "Tagged.Tags");
            assertThat(new Cluster(config).job()).isEqualTo(old);

            JobRecord migrated = migrate(config, false, mended, "Tagged.Tags");

            assertThat(migrate(config, false, mended)).isEqualTo(migrated);
            assertThatThrownBy(() -> JobCreation.ensure(config, _ -> {})).hasMessageContaining("its code was");
            assertThat(JobCreation.ensure(config.with(Map.of("job", mended.toString())), _ -> {})
                            .spec())
                    .isEqualTo(migrated.spec());
            assertThat(JobEnvironment.current()).isEqualTo(TOKYO);
        }
    }

    @Test
    void noJobRunsWithoutAMigrationThatKafkaHasLost() throws Exception {
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1)) {
            Config config = configOf(jar("List"), brokers);
            JobRecord old = createIn(Formats.FIRST, config);
            JobRecord migrated = migrate(config, false, null, "Tagged.Tags");
            Cluster cluster = new Cluster(config);
            try (Topics topics = Topics.open(config.kafka());
                    KafkaLog log = KafkaLog.open(cluster.kafka())) {
                assertThat(new BridgeLimits(topics, cluster).raise()).isTrue();
                old.amend(topics, _ -> old);
                assertThatThrownBy(new Cluster(config)::demandMigrated).hasMessageContaining("`tidewater migrate`");

                Appender ledger = log.appender(cluster.layout().clusterLedger());
                long term = new StoredLedgers(log, cluster.layout())
                        .cluster()
                        .leader()
                        .term();
                LedgerCodec.append(
                        ledger, new ClusterRecord.Decided(term, new ClusterRecord.FormatRaised(Formats.FIFTH)));
                log.await(
                        "the proof that the migrated job has run",
                        Duration.ofMinutes(1),
                        () -> ledger.acknowledged() == 1);
                assertThatThrownBy(new Cluster(config)::demandMigrated).hasMessageContaining("put back");
                assertThat(JobCreation.ensure(config, _ -> {})).isEqualTo(migrated);
                assertThat(JobEnvironment.current()).isEqualTo(TOKYO);
            }
        }
    }

    static JobRecord createIn(int format, Config config) {
        JobRecord created = JobCreation.ensure(config, _ -> {});
        String json =
                new String(Json.write(created), UTF_8).replace("\"format\":" + Formats.NEWEST, "\"format\":" + format);
        try (Topics topics = Topics.open(config.kafka())) {
            return created.amend(topics, _ -> JobRecord.decode(json.getBytes(UTF_8)));
        }
    }

    private static JobRecord migrate(Config config, boolean isDryRun, @Nullable Path mended, String... converted) {
        return Migrator.run(
                config, new MigrationRequest(isDryRun, mended, Set.of(converted), false, false, () -> TOKYO), _ -> {});
    }

    private Path jar(String collection) throws IOException {
        return jarOf(SOURCE.replace("COLLECTION", collection), dir.resolve(collection));
    }

    static Config configOf(Path jar, LocalBrokers brokers) {
        return Config.empty()
                .with(Map.of(
                        "job",
                        jar.toString(),
                        "kafka",
                        brokers.bootstrap(),
                        "store",
                        jar.resolveSibling("store").toString(),
                        "lanes",
                        "1",
                        "bins",
                        "1"));
    }

    static Path jarOf(String code, Path files) throws IOException {
        Files.writeString(
                Files.createDirectories(files.resolve("META-INF/services")).resolve(Job.class.getName()), "Tagged");
        Path source = Files.writeString(files.resolve("Tagged.java"), code);
        Path jar = Path.of(files + ".jar");
        JobJarTest.run("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString());
        JobJarTest.run("jar", "cf", jar.toString(), "-C", files.toString(), ".");
        return jar;
    }
}
