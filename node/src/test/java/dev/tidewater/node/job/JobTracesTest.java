package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.graph.Rules;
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
                            return text + frames;
                        }
                    }
                }
                """);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(folder.resolve("job.jar")))) {
            jar.putNextEntry(new JarEntry("Parser.class"));
            Files.copy(folder.resolve("Parser.class"), jar);
        }
    }

    @SuppressWarnings("unchecked")
    private static Function<Runnable, String> parser(int rules) throws Exception {
        JobLoader loader =
                new JobLoader(new JobJar(folder.resolve("job.jar")), JobTracesTest.class.getClassLoader(), rules);
        return (Function<Runnable, String>)
                loader.loadClass("Parser").getConstructor().newInstance();
    }

    @Test
    void aTraceDoesNotDependOnTheEnginesWayToTheJob() throws Exception {
        Function<Runnable, String> parser = parser(Rules.NEWEST);

        assertThat(parser.apply(() -> {}))
                .isEqualTo(Optional.<Runnable>of(() -> {}).map(parser).orElseThrow())
                .contains("bad amount", "Caused by", "Long.parseLong", "Parser.java:5", "Parser.java:9")
                .doesNotContain("JobTracesTest");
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
}
