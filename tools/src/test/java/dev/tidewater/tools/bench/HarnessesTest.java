package dev.tidewater.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.CompilerAdvice;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Keeps the harnesses in `experiments/` working, and limits what can be counted for an event of the fleet job.
@Tag("slow")
class HarnessesTest {
    private static final String CLASS_PATH = System.getProperty("java.class.path");

    @Test
    void theHarnessForClosingsCompiles(@TempDir Path dir) throws IOException {
        compile("event-cost", dir);
        compile("closings", dir);
    }

    /// Without the optimising compiler every allocation happens, so the count does not depend on timing. The job's own
    /// objects are nearly all of it. An event reads two cells, and one in some hundreds makes a new one.
    @Test
    void anEventAllocatesLittleAndLooksEachCellUpOnce(@TempDir Path dir) throws Exception {
        Properties counts = count(dir, List.of("-XX:TieredStopAtLevel=1"));

        assertThat(Double.parseDouble(counts.getProperty("bytes"))).isBetween(300.0, 1020.0);
        assertThat(Double.parseDouble(counts.getProperty("lookups"))).isBetween(2.0, 2.005);
    }

    /// With it, and a worker's advice, the engine's contexts and many of the job's objects go. A method that
    /// outgrows the compiler's limits shows here. Compiling in the foreground makes the count repeatable.
    @Test
    void aQuarterOfThatIsNeverAllocatedUnderTheOptimisingCompiler(@TempDir Path dir) throws Exception {
        Properties counts = count(
                dir,
                Stream.concat(
                                Stream.of("-XX:TieredStopAtLevel=4", "-Xbatch", "-XX:+UseCompactObjectHeaders"),
                                CompilerAdvice.FLAGS.stream())
                        .toList());

        assertThat(Double.parseDouble(counts.getProperty("bytes"))).isBetween(300.0, 780.0);
    }

    private static Properties count(Path dir, List<String> flags) throws Exception {
        compile("event-cost", dir);
        List<String> command = new ArrayList<>(flags);
        command.addFirst(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dvehicles=4000",
                "-Devents=100000",
                "-cp",
                dir + File.pathSeparator + CLASS_PATH,
                "dev.tidewater.core.worker.EventCounts",
                dir.toString()));
        Process harness = new ProcessBuilder(command).redirectErrorStream(true).start();
        Properties counts = new Properties();
        counts.load(harness.getInputStream());
        assertThat(harness.waitFor()).as("%s", counts).isZero();
        return counts;
    }

    private static void compile(String experiment, Path into) throws IOException {
        try (Stream<Path> files = Files.list(Path.of("..", "experiments", experiment))) {
            String[] arguments = Stream.concat(
                            Stream.of(
                                    "-proc:none",
                                    "-nowarn",
                                    "-cp",
                                    into + File.pathSeparator + CLASS_PATH,
                                    "-d",
                                    into.toString()),
                            files.map(Path::toString).filter(name -> name.endsWith(".java")))
                    .toArray(String[]::new);
            assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                    .isZero();
        }
    }
}
