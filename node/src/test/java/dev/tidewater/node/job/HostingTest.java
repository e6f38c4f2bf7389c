package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.api.json.ShownJson;
import dev.tidewater.core.model.Formats;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.JobEnvironment;
import dev.tidewater.internal.graph.JsonUses;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.node.config.Config;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The job in `src/test/resources/curious-job` answers questions about what it finds around it.
@Tag("slow")
class HostingTest {
    private static Path jar;
    private static JobJar plain;
    private static JobJar jarWithJackson;

    @BeforeAll
    static void build(@TempDir Path dir) throws IOException {
        String classPath = System.getProperty("java.class.path");
        Path sources = Path.of("src/test/resources/curious-job");
        List<String> javac = new ArrayList<>(List.of("-proc:none", "-cp", classPath, "-d", dir + "/c"));
        try (Stream<Path> files = Files.list(sources)) {
            files.map(Path::toString).filter(file -> file.endsWith(".java")).forEach(javac::add);
        }
        run("javac", javac.toArray(String[]::new));
        jar = dir.resolve("curious.jar");
        Path manifest = Files.writeString(dir.resolve("manifest"), "Implementation-Version: 7.1\n", UTF_8);
        run("jar", "cfm", "" + jar, "" + manifest, "-C", dir + "/c", ".", "-C", "" + sources, "META-INF");
        run("javac", "-proc:none", "-cp", classPath, "-d", dir + "/j", sources + "/jackson/PackageVersion.java");
        Path withJackson = Files.copy(jar, dir.resolve("jackson.jar"));
        run("jar", "uf", "" + withJackson, "-C", dir + "/j", ".");
        plain = new JobJar(jar);
        jarWithJackson = new JobJar(withJackson);
    }

    private static void run(String tool, String... arguments) {
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            library         | the jar's
            library-plug-in | []
            plug-in         | 7
            defined-plug-in | 7
            avro            | 88
            avro-default    | [2]
            avro-copy       | [7/7, 7/7]
            protobuf        | 5
            json            | {"n":"12"}
            version         | 7.1
            set             | [f, e, d, c, b, a] [b, a] [k, j, i, h, g, f, e, d, c, b, a] [z, y, x, w]
            map             | {d=1, c=2, b=3, a=4} {z=1, y=2, x=3} {r=1, q=2, p=3}
            collected       | [d, c, b, a] {d=1, c=1, b=1, a=1} [[c, b, a]] [b, a]
            stored          | Held[set=[b, a], map={z=1}]
            refusals        | IllegalArgument IllegalArgument NullPointer NullPointer IllegalState UnsupportedOperation
            """)
    void aJobFindsWhatItsJarHolds(String question, String answer) {
        assertThat(ask(load(Hosting.USUAL), question)).isEqualTo(answer);
        assertThat(ask(JobCode.fromJar(jarWithJackson, "the jar", Hosting.USUAL), question))
                .isEqualTo(answer);
    }

    @Test
    void theJarsCopyOfALibraryThatTheApiBringsWinsToo() {
        assertThat(ask(JobCode.fromJar(jarWithJackson, "the jar", Hosting.USUAL), "jackson"))
                .isEqualTo("2.99.0");
        assertThat(ask(load(Hosting.USUAL), "jackson")).isEqualTo("" + new ObjectMapper().version());
    }

    /// Two loads stand for two processes, since each has constants of its own.
    @Test
    void enumsHaveOneOrderInEveryLoad() {
        assertThat(ask(load(Hosting.USUAL), "enums")).isEqualTo(ask(load(Hosting.USUAL), "enums"));
        assertThat(ask(load(Hosting.USUAL), "day")).isEqualTo("" + ("MONDAY".hashCode() | Integer.MIN_VALUE));
    }

    @Test
    void avroFindsEachVersionsOwnClasses() {
        assertThat(ask(load(Hosting.USUAL), "avro-class")).isEqualTo("true");
        assertThat(ask(load(Hosting.USUAL), "avro-class")).isEqualTo("true");
    }

    @Test
    void underEarlierRulesAMapThatAvroHasCopiedFindsNoString() {
        assertThat(ask(JobCode.fromJar(plain, "the jar", Hosting.USUAL, Rules.SIXTH), "avro-copy"))
                .isEqualTo("[null/7, null/7]");
    }

    @Test
    void earlierRulesHaveTheEnginesAvro() {
        assertThat(ask(JobCode.fromJar(plain, "the jar", Hosting.USUAL, 3), "avro-cast"))
                .asString()
                .contains("org.apache.avro.util.Utf8 is in unnamed module of loader 'app'");
    }

    @Test
    void aFailedCastHasOneMessageInEveryLoad() {
        assertThat(ask(load(Hosting.USUAL), "avro-cast"))
                .as("the message of a failed cast")
                .isEqualTo(ask(load(Hosting.USUAL), "avro-cast"))
                .asString()
                .contains("Utf8 is in unnamed module of loader 'job';");
    }

    /// Generated code mixes in the descriptor, each field's number and value, and the unknown fields, which give 0.
    @Test
    void aMessagesHashFollowsFromItsNameAndContents() {
        int hash = 29 * (53 * (37 * (19 * 41 + "google.protobuf.Int32Value".hashCode()) + 1) + 5);
        assertThat(ask(load(Hosting.USUAL), "message-hash")).isEqualTo("" + hash);
    }

    @Test
    void aToleratedFlawRefusesOnlyANewJob() {
        JobCode code = load(Hosting.USUAL);
        assertThat(code.graph(Map.of("key", "linked")).name()).isEqualTo("curious");
        assertThatThrownBy(() -> code.graphOfNewJob(Map.of("key", "linked")))
                .hasMessageContainingAll("cannot be set up", "would be different keys");
    }

    @Test
    void theMachinesZoneAndLocaleDoNotShow() {
        JobEnvironment before = JobEnvironment.current();
        new JobEnvironment("Asia/Tokyo", Locale.GERMANY, Locale.GERMANY, Locale.GERMANY).install();
        try {
            JobCode code = JobCode.load(Config.empty().with(Map.of("job", jar.toString())));
            assertThat(ask(code, "place")).isEqualTo("UTC 1.5");
        } finally {
            before.install();
        }
    }

    @Test
    void aMigratedJobKeepsItsZoneAndLocaleAndGetsAllElseAsANewOneDoes() {
        JobEnvironment before = JobEnvironment.current();
        Hosting migrated =
                new Hosting(new JobEnvironment("Asia/Tokyo", Locale.GERMANY, Locale.GERMANY, Locale.GERMANY), true);
        try {
            JobCode code = new Trial(load(Hosting.USUAL)).hosted(migrated, Formats.FIRST);
            assertThat(ask(code, "place")).isEqualTo("Asia/Tokyo 1,5");
            assertThat(ask(code, "library")).isEqualTo("the jar's");
            assertThatThrownBy(() -> ask(code, "byte")).hasMessageContaining("200 is no Byte");
        } finally {
            before.install();
        }
    }

    @Test
    void aSetInAKeyKeepsTheBytesUnderWhichItsStateIsStored() {
        Hosting migratedByRelease5 = new Hosting(JobEnvironment.FIXED, true, false);

        assertThat(ask(load(new Hosting(JobEnvironment.FIXED, true)), "emoji")).isEqualTo("[\"🚚\"]");
        assertThat(ask(load(migratedByRelease5), "emoji")).isEqualTo("[\"\\uD83D\\uDE9A\"]");
    }

    @Test
    @KnownBug(id = "J-9", failsWith = "the key under which release 0.1.0 stored the state")
    void soDoesItInAJobThatRelease5HasMigrated() {
        assertThat(ask(load(new Hosting(JobEnvironment.FIXED, true, false)), "emoji"))
                .as("the key under which release 0.1.0 stored the state")
                .isEqualTo("[\"🚚\"]");
    }

    @Test
    void aSurveyFindsTheJarsCodecsAndItsCopyOfAnEnginesLibrary() {
        JarSurvey survey = new JarSurvey(plain);
        JsonUses uses = new JsonUses();
        uses.during(() -> {
            survey.makeJsonCodecs(load(Hosting.USUAL).loader());
            return survey;
        });

        assertThat(survey.usesJsonOrAvro()).isTrue();
        assertThat(survey.openCallers()).singleElement().asString().contains("CuriousJob");
        assertThat(survey.shadowing()).isPresent();
        assertThat(uses.byClass()).isNotEmpty();
    }

    @Test
    void aMessageOfTheJobsOwnProtobufIsShownByItsSchema() throws ReflectiveOperationException {
        ClassLoader loader =
                JobCode.fromJar(jarWithJackson, "the jar", Hosting.USUAL).loader();
        Class<?> own = loader.loadClass("com.google.protobuf.Int64Value");

        assertThat(own.getClassLoader()).isSameAs(loader);
        assertThat(ShownJson.inJob(loader, own.getMethod("of", long.class).invoke(null, 7L)))
                .isEqualTo("{\"value\":7}");
    }

    private static JobCode load(Hosting hosting) {
        return JobCode.fromJar(plain, "the jar", hosting);
    }

    private static Object ask(JobCode code, String question) {
        Graph graph = code.graph(Map.of());
        Node.Transform answers = (Node.Transform) graph.nodes().get(1);
        return JobEnvironment.callWith(graph.loader(), () -> answers.function().apply("key", question));
    }
}
