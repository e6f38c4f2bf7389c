package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.guard.JobTraces;
import dev.tidewater.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// This class plays the engine, which calls a jar's code by two ways.
class JobTracesTest {
    @TempDir
    static Path folder;

    @BeforeAll
    static void makeJar() throws Exception {
        Path source = Files.writeString(folder.resolve("Parser.java"), """
                public class Parser implements java.util.function.Function<Runnable, String> {
                    public String apply(Runnable engine) {
                        try {
                            engine.run();
                            return "" + Long.parseLong("n/a");
                        } catch (RuntimeException e) {
                            String frames = java.util.Arrays.toString(e.getStackTrace());
                            var text = new java.io.StringWriter();
                            new IllegalStateException("bad amount", e).printStackTrace(new java.io.PrintWriter(text));
                            return text + frames + byReference() + asJson();
                        }
                    }

                    static String byReference() {
                        var other = new Refusal();
                        var text = new java.io.StringWriter();
                        java.util.function.Consumer<java.io.PrintWriter> bound = other::printStackTrace;
                        bound.accept(new java.io.PrintWriter(text));
                        return text + java.util.Optional.of(new Refusal())
                                .map(Throwable::getStackTrace).map(java.util.Arrays::toString).get();
                    }

                    static String asJson() {
                        var codec = dev.tidewater.api.Codecs.json(Failure.class).forUse(dev.tidewater.api.Use.SINK);
                        return new String(dev.tidewater.api.Codecs.encode(codec, new Failure(new Refusal())));
                    }

                    public record Failure(Exception error) {}

                    public static class Refusal extends Exception {}

                    public static class Walker implements java.util.function.Function<Runnable, String> {
                        public String apply(Runnable engine) {
                            return StackWalker.getInstance().walk(frames -> frames.toList()).toString();
                        }
                    }

                    public static class Reflector implements java.util.function.Function<Runnable, String> {
                        public String apply(Runnable engine) {
                            try {
                                Object trace = Throwable.class.getMethod("getStackTrace").invoke(new Refusal());
                                return java.util.Arrays.toString((Object[]) trace);
                            } catch (ReflectiveOperationException e) {
                                throw new IllegalStateException(e);
                            }
                        }
                    }
                }
                """);
        pack(
                source,
                "job.jar",
                List.of("Parser", "Parser$Failure", "Parser$Refusal", "Parser$Walker", "Parser$Reflector"));
    }

    private static void pack(Path source, String file, List<String> classes) throws Exception {
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(folder.resolve(file)))) {
            for (String name : classes) {
                jar.putNextEntry(new JarEntry(name + ".class"));
                Files.copy(folder.resolve(name + ".class"), jar);
            }
        }
    }

    private static Function<Runnable, String> parser(int rules) throws Exception {
        return load("job.jar", "Parser", rules);
    }

    @SuppressWarnings("unchecked")
    private static Function<Runnable, String> load(String jar, String name, int rules) throws Exception {
        JobLoader loader = new JobLoader(new JobJar(folder.resolve(jar)), JobTracesTest.class.getClassLoader(), rules);
        return (Function<Runnable, String>)
                loader.loadClass(name).getConstructor().newInstance();
    }

    @Test
    void aTraceDoesNotDependOnTheEnginesWayToTheJob() throws Exception {
        Function<Runnable, String> parser = parser(Rules.NEWEST);

        assertThat(parser.apply(() -> {}))
                .isEqualTo(Optional.<Runnable>of(() -> {}).map(parser).orElseThrow())
                .contains("bad amount", "Caused by", "Long.parseLong", "Parser.java:5", "Parser.java:9")
                .contains("Parser.byReference", "\"methodName\":\"asJson\"")
                .doesNotContain("JobTracesTest");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Parser$Walker", "Parser$Reflector"})
    @KnownBug(id = "logic-11", failsWith = "the trace by another way")
    void norDoesOneFromAStackWalkerOrFromReflection(String name) throws Exception {
        Function<Runnable, String> job = load("job.jar", name, Rules.NEWEST);

        assertThat(Optional.<Runnable>of(() -> {}).map(job).orElseThrow())
                .contains(name + ".apply")
                .as("the trace by another way")
                .isEqualTo(job.apply(() -> {}));
    }

    private static void refuse() {
        throw new IllegalArgumentException("refused");
    }

    @Test
    void norOnWhereTheEngineThrew() throws Exception {
        Function<Runnable, String> parser = parser(Rules.NEWEST);

        assertThat(parser.apply(JobTracesTest::refuse))
                .isEqualTo(parser.apply(() -> List.of(1).forEach(_ -> refuse())))
                .contains("refused", "Parser.java:4");
    }

    @Test
    void earlierRulesKeepTheWholeTrace() throws Exception {
        assertThat(parser(Rules.FIFTH).apply(() -> {})).contains("JobTracesTest");
    }

    /// The two ways stand for two releases, whose frames differ.
    @Test
    @KnownBug(id = "plug-1", failsWith = "the trace in another engine's replay")
    void aTraceOfEarlierRulesIsRepeatedByAnotherEngine() throws Exception {
        Function<Runnable, String> parser = parser(Rules.FIFTH);

        assertThat(Optional.<Runnable>of(() -> {}).map(parser).orElseThrow())
                .contains("Parser.java:5")
                .as("the trace in another engine's replay")
                .isEqualTo(parser.apply(() -> {}));
    }

    @Test
    void aJarsCopiesOfTheCodecsAreLeftOutToo() throws Exception {
        Path source = Files.writeString(folder.resolve("Decoder.java"), """
                import dev.tidewater.api.Codecs;
                import org.apache.avro.SchemaBuilder;

                public class Decoder implements java.util.function.Function<Runnable, String> {
                    public String apply(Runnable engine) {
                        try {
                            var schema = SchemaBuilder.record("R").fields().requiredLong("n").endRecord();
                            return "" + Codecs.decode(Codecs.avro(schema), new byte[0]);
                        } catch (RuntimeException e) {
                            var text = new java.io.StringWriter();
                            e.printStackTrace(new java.io.PrintWriter(text));
                            return text.toString();
                        }
                    }
                }
                """);
        pack(source, "avro.jar", List.of("Decoder"));

        assertThat(load("avro.jar", "Decoder", Rules.NEWEST).apply(() -> {}))
                .contains("not an avro", "Caused by", "Decoder.java:8")
                .doesNotContain("at dev.tidewater.", "at org.apache.avro.");
    }

    @Test
    void anotherProgramsTraceStaysWhole() {
        StackTraceElement[] trace = {new StackTraceElement("app", null, null, "shop.Till", "ring", "Till.java", 7)};

        assertThat(JobTraces.ownOf(trace.clone())).containsExactly(trace);
    }
}
