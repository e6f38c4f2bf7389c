package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.graph.Graph;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.node.config.Config;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionStoreTest {
    private static final String SOURCE = """
            import dev.tidewater.api.*;
            import java.time.Duration;
            import java.util.List;
            public class Phases implements Job {
                static class Plain implements KeyedFunction<String, String, String> {
                    List<State> states = List.of();
                    public List<State> states() { return states; }
                    public void onEvent(String value, Context<String, String> context) {}
                }
                static class Timed extends Plain {
                    public void onTimer(long tag, Context<String, String> context) {}
                }
                public String name() { return "phases"; }
                public void define(Flow flow, Params params) {
                    String phase = params.text("phase", "");
                    Plain function = phase.equals("timed") ? new Timed() : new Plain();
                    TimeToLive[] lives = {};
                    if (phase.equals("expiring")) {
                        State last = new ValueState<>("last", Codecs.strings());
                        function.states = List.of(last);
                        lives = new TimeToLive[] {last.expiresAfter(Duration.ofDays(1))};
                    }
                    flow.source("in", Codecs.strings(), Codecs.strings())
                            .process("p", function, lives)
                            .process("other", new Timed())
                            .sink("out", Codecs.strings());
                }
            }
            """;

    @TempDir
    Path dir;

    private final List<JobVersion> upgrades = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"timed", "timed plain", "plain timed plain plain"})
    void timersThatAnyVersionMayHaveSetKeepTheirTags(String phases) throws IOException {
        VersionStore versions = after(phases);

        assertThatThrownBy(() -> upgrade(versions, "expiring")).hasMessageContaining("the timers of operator 'p'");
    }

    @Test
    void aFunctionThatNeverHadTimersGainsATimeToLive() throws IOException {
        VersionStore versions = after("plain plain");

        upgrade(versions, "expiring");

        assertThat(versions.newest(upgrades).params()).containsEntry("phase", "expiring");
    }

    private VersionStore after(String phases) throws IOException {
        List<String> all = List.of(phases.split(" ", -1));
        JobCode code = JobCode.load(Config.empty().with(Map.of("job", jar())));
        Map<String, String> params = Map.of("phase", all.getFirst());
        Graph first = code.graph(params);
        String store = dir.resolve("store").toString();
        CheckpointStore.open(store).close();
        JobRecord job = new JobRecord(
                JobRecord.VERSION,
                "id",
                "phases",
                code.fingerprint(),
                params,
                new JobSpec(1, 1, 1, 1, "secret", Map.of(), Formats.NEWEST),
                Durability.SYNCED,
                Fencing.MARKER,
                Map.of(),
                store);
        VersionStore versions = new VersionStore(job, code, first, store, dir.resolve("copies"));
        all.stream().skip(1).forEach(phase -> upgrade(versions, phase));
        return versions;
    }

    private void upgrade(VersionStore versions, String phase) {
        String id = versions.draft(upgrades, null, Map.of("phase", phase)).store();
        upgrades.add(new JobVersion(JobVersion.newestOf(upgrades).number() + 1, id, 0));
    }

    private String jar() throws IOException {
        Path classes = dir.resolve("classes");
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve("dev.tidewater.api.Job"), "Phases");
        Path source = Files.writeString(classes.resolve("Phases.java"), SOURCE);
        String jar = dir.resolve("phases.jar").toString();
        run("javac", "-cp", System.getProperty("java.class.path"), source.toString());
        run("jar", "cf", jar, "-C", classes.toString(), ".");
        return jar;
    }

    private static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }
}
