package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.local.Directory;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The job keeps its parameter in fields, and reads files of its jar when it is asked for them.
class JobJarTest {
    private static final String SOURCE = """
            import dev.tidewater.api.*;
            public class Prices implements Job {
                static String shared;
                String own;
                public String name() { return "prices"; }
                public void define(Flow flow, Params params) {
                    own = shared = params.text("fee", "1");
                    flow.source("in", Codecs.strings(), Codecs.strings())
                            .map(file -> file.isEmpty() ? own + " " + shared : read(file))
                            .sink("out", Codecs.strings());
                }
                static String read(String file) {
                    try (var stream = Prices.class.getResourceAsStream(file);
                            var byUrl = Prices.class.getResource(file).openStream()) {
                        return new String(stream.readAllBytes()) + " " + new String(byUrl.readAllBytes());
                    } catch (Throwable _) {
                        return "none";
                    }
                }
            }
            """;
    private static final String RATES = "rates of 100%+.txt";

    @TempDir
    Path dir;

    private Path jar;
    private Config config;

    @BeforeEach
    void build() throws IOException {
        Path files = dir.resolve("files");
        Path services = Files.createDirectories(files.resolve("META-INF/services"));
        Files.writeString(services.resolve("dev.tidewater.api.Job"), "Prices");
        Files.writeString(files.resolve(RATES), "GBP=5");
        Path source = Files.writeString(files.resolve("Prices.java"), SOURCE);
        jar = dir.resolve("prices.jar");
        run("javac", "-proc:none", "-cp", System.getProperty("java.class.path"), source.toString());
        run("jar", "cf0", jar.toString(), "-C", files.toString(), ".");
        config = Config.empty().with(Map.of("job", jar.toString()));
    }

    @Test
    void filesAreStillThereWhenTheJarIsWrittenOverAndItsCopyRemoved() throws IOException {
        Graph graph = JobCode.load(config, dir.resolve("copies"))
                .origin()
                .load(Hosting.USUAL, Rules.NEWEST)
                .graph(Map.of());

        Files.writeString(jar, "something else");
        Directory.delete(dir.resolve("copies"));

        assertThat(ask(graph, RATES)).isEqualTo("GBP=5 GBP=5");
        assertThat(ask(graph, "absent.txt")).isEqualTo("none");
    }

    /// As a jar has that was shaded with the API. The engine could not run a graph of the jar's own classes.
    @Test
    void theJarsCopyOfAnInternalClassIsNotUsed() throws Exception {
        String path = ClassHomes.pathOf(Rules.class.getName());
        Path copy = dir.resolve("shaded").resolve(path);
        Files.createDirectories(copy.getParent());
        try (var bytes = Rules.class.getClassLoader().getResourceAsStream(path)) {
            Files.copy(bytes, copy);
        }
        run("jar", "uf", jar.toString(), "-C", dir.resolve("shaded").toString(), ".");

        ClassLoader loader = JobCode.load(config).job().getClass().getClassLoader();

        assertThat(loader.loadClass(Rules.class.getName())).isSameAs(Rules.class);
    }

    @Test
    void aDamagedFileEndsTheNodeWhateverTheJobCatches() throws Exception {
        Graph graph = JobCode.load(config).graph(Map.of());
        Files.writeString(jar, Files.readString(jar, ISO_8859_1).replace("GBP=5", "GBP=7"), ISO_8859_1);

        List<Throwable> fatal = new ArrayList<>();
        Thread.ofPlatform()
                .uncaughtExceptionHandler((_, error) -> fatal.add(error))
                .start(() -> ask(graph, RATES))
                .join();

        assertThat(fatal).singleElement().asString().contains("does not match its checksum");
    }

    @Test
    void newParametersLeaveTheRunningVersionAsItIs() throws IOException {
        JobCode code = JobCode.load(config);
        Graph first = code.graph(Map.of());

        Graph second = withFee(versionsOf(code, first), "50");

        assertThat(ask(first, "")).isEqualTo("1 1");
        assertThat(ask(second, "")).isEqualTo("50 50");
    }

    @Test
    void versionsOfEarlierRulesShareTheirClassesButNotTheirInstance() {
        JobCode first = new Trial(JobCode.load(config)).hosted(Hosting.USUAL, 3);

        assertThat(first.forVersion(3).job()).hasSameClassAs(first.job()).isNotSameAs(first.job());
        assertThat(first.forVersion(Rules.FOURTH).job()).doesNotHaveSameClassAs(first.job());
    }

    @Test
    void theTrialLoadIsLetGoIfItDoesNotFit() {
        Trial trial = new Trial(JobCode.load(config));
        var tried =
                new WeakReference<>(trial.hosted(Hosting.USUAL, Formats.NEWEST).loader());

        JobCode real = trial.hosted(Hosting.USUAL, 3);

        System.gc();
        assertThat(tried.get()).isNull();
        assertThat(real.job().name()).isEqualTo(trial.name());
    }

    @Test
    @KnownBug(id = "codecs-1", failsWith = "the classes of a version that nothing uses")
    void aVersionThatNothingUsesIsFreed() throws IOException {
        JobCode code = JobCode.load(config);
        VersionStore versions = versionsOf(code, code.graph(Map.of()));
        var second = new WeakReference<>(withFee(versions, "2").loader());
        Graph third = withFee(versions, "3");

        System.gc();

        assertThat(second.get())
                .as("the classes of a version that nothing uses")
                .isNull();
        assertThat(ask(third, "")).isEqualTo("3 3");
        assertThat(ask(withFee(versions, "2"), "")).isEqualTo("2 2");
    }

    private static JobSpec specOf(int format) {
        return new JobSpec(1, 1, 1, 1, "secret", Map.of(), format);
    }

    private VersionStore versionsOf(JobCode code, Graph first) throws IOException {
        String store = dir.resolve("store").toString();
        CheckpointStore.open(store).close();
        JobRecord job = new JobRecord(
                JobRecord.VERSION,
                "id",
                "prices",
                code.fingerprint(),
                Map.of(),
                specOf(Formats.NEWEST),
                Durability.SYNCED,
                Fencing.MARKER,
                Map.of(),
                store,
                null,
                Map.of(),
                null,
                null,
                null);
        return new VersionStore(job, code, first, store, dir.resolve("copies"));
    }

    private static Graph withFee(VersionStore versions, String fee) {
        return versions.graph(new JobVersion(2, VersionStoreTest.storeSecond(versions, Map.of("fee", fee)), 0));
    }

    private static Object ask(Graph graph, String file) {
        return ((Node.Transform) graph.nodes().get(1)).function().apply("key", file);
    }

    static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
