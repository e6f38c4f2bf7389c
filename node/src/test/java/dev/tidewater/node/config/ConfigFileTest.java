package dev.tidewater.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
    @TempDir
    Path dir;

    private ConfigFile file(String... lines) {
        return new ConfigFile(dir.resolve("t.conf"), List.of(lines));
    }

    @Test
    void aSectionOverridesTheCommonSettingsForItsNodeAlone() {
        ConfigFile file =
                file("threads = 2", "kafka = a:1", "kafka.sasl.jaas.config = x user=\"u#1\";", "[big]", "threads=8");

        assertThat(file.config("big").get(Setting.THREADS)).isEqualTo(8);
        assertThat(file.config("other").get(Setting.THREADS)).isEqualTo(2);
        assertThat(file.config("big").kafka().properties()).isEqualTo(Map.of("sasl.jaas.config", "x user=\"u#1\";"));
        assertThat(file.config("big").get(Setting.LISTEN)).isEqualTo("127.0.0.1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            worker-memroy = 1g  | the nearest is 'worker-memory'
            worker-memory = 1   | expected a size such as 300m
            worker-memory = 10m | at least 256m
            lanes = 5           | already set on line 1
            durability = fast   | synced or replicated
            coordinators = host | HOST:PORT
            [../up]             | a name of up to 63
            """)
    void anErrorNamesTheLineAndTheFix(String line, String fix) {
        assertThatThrownBy(() -> file("lanes = 4", "", line)).hasMessageContainingAll("t.conf, line 3", fix);
    }

    @Test
    void aStrayLineIsNotQuoted() {
        assertThatThrownBy(() -> file("kafka.sasl.jaas.config = Module \\", "user \"hunter2\" password=\"hunter2\";"))
                .hasMessageContaining("line 2")
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void aValueCannotAddALine() {
        assertThatThrownBy(() -> file().with(ConfigFile.ALL, "param.x", "1\nlisten = 0.0.0.0"))
                .isInstanceOf(UserError.class);
    }

    @Test
    void editsKeepCommentsAndStayPrivate() throws IOException {
        ConfigFile file = file("# mine", "threads = 2", "", "[a]", "# also mine")
                .with(ConfigFile.ALL, "threads", "3")
                .with(ConfigFile.ALL, "standbys", "1")
                .with("b", "threads", "4");
        file.write();

        assertThat(Files.readAllLines(file.path()))
                .containsExactly(
                        "# mine", "threads = 3", "standbys = 1", "", "[a]", "# also mine", "", "[b]", "threads = 4");
        assertThat(Files.getPosixFilePermissions(file.path())).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void theManualListsEverySetting() throws IOException {
        String manual = Files.readString(Path.of("../docs/configuration.md"));

        assertThat(Setting.names()).allSatisfy(name -> assertThat(manual).contains("`" + name + "`"));
    }
}
