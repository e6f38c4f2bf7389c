package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.coordinator.view.StatusView.UpgradesView;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.internal.graph.Graph;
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
                static long number(String phase) { return Long.parseLong(phase.split("=")[1]); }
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
                    if (phase.startsWith("life=")) {
                        State last = new ValueState<>("last", Codecs.strings());
                        function.states = List.of(last);
                        lives = new TimeToLive[] {last.expiresAfter(Duration.ofSeconds(number(phase)))};
                    }
                    if (phase.startsWith("cap=")) {
                        function.states = List.of(new ValueState<>(
                                "sum", Codecs.mapped(Codecs.longs(), sum -> Math.min(sum, number(phase)), sum -> sum)));
                    }
                    var text = Codecs.strings();
                    var in = switch (phase) {
                        case "bridged" -> flow.bridge("in", text, text);
                        case "declared" -> flow.bridge("in", text, text, BridgeTime.arrival());
                        default -> flow.source("in", text, text);
                    };
                    (phase.equals("filtered") ? in.filter(value -> true) : in).process("p", function, lives)
                            .process("other", new Timed())
                            .sink("out", Codecs.strings());
                }
            }
            """;

    @TempDir
    Path dir;

    private final List<JobVersion> upgrades = new ArrayList<>();
    private long latestMs;

    @ParameterizedTest
    @ValueSource(strings = {"timed", "timed plain", "plain timed plain plain"})
    void timersThatAnyVersionMayHaveSetKeepTheirTags(String phases) throws IOException {
        VersionStore versions = after(phases);

        assertThatThrownBy(() -> upgrade(versions, "expiring")).hasMessageContaining("the timers of operator 'p'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"declared", "bridged bridged declared"})
    void aBridgesTimeStaysDeclaredOnceAnyVersionHasDeclaredIt(String phases) throws IOException {
        VersionStore versions = after(phases);

        assertThatThrownBy(() -> upgrade(versions, "bridged")).hasMessageContaining("how its bridge of in keeps time");
    }

    @Test
    void aStoredVersionKeepsItsNumbersAndFollowsNoVersionWithOthers() throws IOException {
        VersionStore versions = after("plain filtered");
        JobVersion filtered = upgrades.getLast();
        assertThat(versions.graph(filtered).numbering().operators()).isEqualTo(Map.of("p", 1, "other", 2));

        upgrade(versions, "filtered", 9, new Consent(List.of(), List.of(), List.of("other")));

        assertThatThrownBy(() -> versions.check(view(), filtered.id(), 10_000))
                .hasMessageContaining("to follow another");
    }

    @Test
    void aFunctionThatNeverHadTimersGainsATimeToLive() throws IOException {
        VersionStore versions = after("plain plain");

        upgrade(versions, "expiring");

        assertThat(versions.newest(upgrades).params()).containsEntry("phase", "expiring");
    }

    @Test
    void aCodecOfTheJobsOwnNeedsTheOperatorsWordAtEachUpgrade() throws IOException {
        VersionStore versions = after("cap=2000000");

        assertThatThrownBy(() -> upgrade(versions, "cap=1000000")).hasMessageContaining("--same-meaning p/sum");
        upgrade(versions, "cap=1000000", 1, new Consent(List.of("p/sum"), List.of()));

        assertThatThrownBy(() -> upgrade(versions, "cap=5")).hasMessageContaining("--same-meaning p/sum");
        assertThatThrownBy(() -> versions.check(view(), upgrades.getLast().id(), 2_000))
                .hasMessageContaining("--same-meaning p/sum");
    }

    @Test
    void aLongerLifeWaitsForTheTimersOfTheLifeThatWasShortened() throws IOException {
        VersionStore versions = after("life=1000");
        upgrade(versions, "life=100", 50, Consent.NONE);
        upgrade(versions, "life=100", 900, Consent.NONE);

        assertThatThrownBy(() -> upgrade(versions, "life=101", 1_049, Consent.NONE))
                .hasMessageContainingAll("--at 1970-01-01T00:17:30Z", "--revive p/last");
        upgrade(versions, "life=1000", 1_050, Consent.NONE);
    }

    @Test
    void aLaneThatHeardLateOfTheShorterLifeLengthensTheWait() throws IOException {
        VersionStore versions = after("life=1000");
        upgrade(versions, "life=100", 50, Consent.NONE);
        latestMs = 200_000;
        upgrade(versions, "life=100", 900, Consent.NONE);

        assertThatThrownBy(() -> upgrade(versions, "life=1000", 1_050, Consent.NONE))
                .hasMessageContaining("--at 1970-01-01T00:20:00Z");
    }

    @Test
    void overridingAnUpgradeThatWaitsDoesNotBringItsLifeForward() throws IOException {
        VersionStore versions = after("life=1000");
        upgrade(versions, "life=100", 50, Consent.NONE);
        upgrade(versions, "life=1000", 1_050, Consent.NONE);

        assertThatThrownBy(() -> upgrade(versions, "life=1000", 200, Consent.NONE))
                .hasMessageContaining("--revive p/last");
    }

    @Test
    void aLifeGrowsAtOnceIfItNeverShrankOrItsValuesAreAskedFor() throws IOException {
        VersionStore versions = after("life=500");
        upgrade(versions, "life=1000", 10, Consent.NONE);
        upgrade(versions, "life=100", 50, Consent.NONE);
        upgrade(versions, "life=1000", 200, new Consent(List.of(), List.of("p/last")));

        assertThat(versions.newest(upgrades).params()).containsEntry("phase", "life=1000");
    }

    static String storeSecond(VersionStore versions, Map<String, String> params) {
        return versions.draft(new UpgradesView(List.of(), 0, 0), null, params, Consent.NONE, 1)
                .store();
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
                new JobSpec(1, 1, 1, 1, "secret", Map.of("in", List.of(0L)), Formats.NEWEST),
                Durability.SYNCED,
                Fencing.MARKER,
                Map.of(),
                store,
                null,
                Map.of(),
                null,
                null,
                null);
        VersionStore versions = new VersionStore(job, code, first, store, dir.resolve("copies"));
        all.stream().skip(1).forEach(phase -> upgrade(versions, phase));
        return versions;
    }

    private void upgrade(VersionStore versions, String phase) {
        upgrade(versions, phase, upgrades.size() + 1, Consent.NONE);
    }

    /// As the command does, and then the leader.
    private void upgrade(VersionStore versions, String phase, long atSecond, Consent consent) {
        long atMs = atSecond * 1_000;
        String id = versions.draft(view(), null, Map.of("phase", phase), consent, atMs)
                .store();
        versions.check(view(), id, atMs);
        upgrades.add(new JobVersion(JobVersion.newestOf(upgrades).number() + 1, id, atMs));
        latestMs = atMs;
    }

    private UpgradesView view() {
        return new UpgradesView(List.copyOf(upgrades), 0, latestMs);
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
