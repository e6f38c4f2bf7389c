package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

@Tag("slow")
class CommandLineTest {
    static Stream<String> commands() {
        return below(Main.commandLine()).map(command -> command.getCommandSpec().qualifiedName());
    }

    private static Stream<CommandLine> below(CommandLine parent) {
        return parent.getSubcommands().values().stream()
                .flatMap(child -> Stream.concat(Stream.of(child), below(child)));
    }

    @ParameterizedTest
    @MethodSource("commands")
    void everyCommandHasHelp(String command) {
        Run run = Run.of((command.substring("tidewater ".length()) + " --help").split(" "));

        assertThat(run.status()).isZero();
        assertThat(run.out()).contains("Usage: " + command);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            status --dir D                      | tidewater up --dir
            down --dir D                        | There is no cluster
            node start worker-9 --dir D         | There is no cluster
            stauts                              | Did you mean: tidewater status
            up --dir D --workers 0              | from 1 to 1000
            up --dir D --lanes 8 --bins 4       | lanes <= bins
            up --dir D --job fleat              | one of [fleet]
            up --dir D --job absent.jar         | Cannot load a job
            up --dir D --worker-memory lots     | a size such as 300m
            up --dir D --param window=soon      | positive duration
            worker --config D --name a --set kafka.ssl.key.password=x | every user of the machine
            up --dir D --set kafka.ssl.key.password=x | every user of the machine
            status --dir D --set kafka.sasl.jaas.config=x | every user of the machine
            status --dir “/srv/fleet”           | “/srv/fleet” has a curly quote
            status --dir D --set store=„/srv“   | store=„/srv“ has a curly quote
            up --dir D --lanes 0 --param=a=‘b’  | has a curly quote
            up --dir D --lanes 0 --param a=b’s  | lanes
            load --rate 0                       | See `tidewater load --help`
            load report absent.hlog             | There is no file absent.hlog
            plan                                | Commands:
            create --config D                   | Cannot read the configuration
            """)
    void aMistakeIsExplained(String command, String advice, @TempDir Path dir) {
        Run run = Run.of(Stream.of(command.split(" "))
                .map(word -> word.equals("D") ? dir.toString() : word)
                .toArray(String[]::new));

        assertThat(run.status()).isNotZero();
        assertThat(run.err()).contains(advice).doesNotContain("\tat ");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            status                 | There is no cluster in
            status --api no-scheme | api: expected http://HOST:PORT
            """)
    void theEnvironmentsDirectoryIsReadOnlyWithoutAnApi(String command, String error, @TempDir Path dir)
            throws IOException {
        List<String> words = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        words.addAll(List.of(command.split(" ")));
        ProcessBuilder builder = new ProcessBuilder(words);
        builder.environment().put("TIDEWATER_DIR", dir.toString());

        assertThat(builder.start().getErrorStream()).asString(UTF_8).contains(error);
    }
}
