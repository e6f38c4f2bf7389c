package dev.tidewater.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.kafka.Durability;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
    @TempDir
    Path dir;

    private ConfigFile file(String... lines) {
        return new ConfigFile(dir.resolve("t.conf"), List.of(lines));
    }

    @Test
    void aPlugInGetsItsOwnProperties() {
        Config config = Config.empty().with(Map.of("kafka", "localhost:1", "kafka.plugin.vault.role", "reader"));

        assertThat(config.kafka().clientProperties()).containsEntry("vault.role", "reader");
    }

    @Test
    void aSectionOverridesTheCommonSettingsForItsNodeAlone() {
        ConfigFile file = file(
                "threads = 2",
                "kafka = a:1",
                "kafka.sasl.jaas.config = x required user=\"u#1\";",
                "[big]",
                "threads=8");

        assertThat(file.config("big").get(Setting.THREADS)).isEqualTo(8);
        assertThat(file.config("other").get(Setting.THREADS)).isEqualTo(2);
        assertThat(file.config("big").kafka().properties())
                .isEqualTo(Map.of("sasl.jaas.config", "x required user=\"u#1\";"));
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
            job = Fleet         | fleet, or the job's .jar
            store = /data # ssd | a line of its own
            store = /data ; ssd | if the ';' belongs
            rack = a // east    | if the '//' belongs
            store = ~/state     | write the path in full
            data = /d/${NODE}   | write the path in full
            job = $HOME/job.jar | write the path in full
            JOB = fleet         | the nearest is 'job'
            kafka.bootstrap.servers = a:1 | 'kafka = HOST:PORT
            kafka.tidewater.replicas = 4 | at most 3 replicas
            kafka.tidewater.linger.us = 1ms | need a number
            kafka.tidewater.routes = a:1 -> b:2 | HOST:PORT=HOST:PORT
            kafka.sasl.login.class = no.Such | $TIDEWATER_PLUGINS
            listen = host:7001  | with no port
            sasl.mechanism = X  | as 'kafka.sasl.mechanism'
            kafka.security.protocol = SASL-SSL | SASL_SSL
            kafka.security.protocl = SSL | the nearest is 'kafka.security.protocol'
            kafka.tidewater.linger.ms = 5 | the nearest is 'kafka.tidewater.linger.us'
            format = 2 | the only format
            kafka.acks = 1 | start with 'kafka.plugin.'
            [../up]             | a name of up to 63
            """)
    void anErrorNamesTheLineAndTheFix(String line, String fix) {
        assertThatThrownBy(() -> file("lanes = 4", "", line)).hasMessageContainingAll("t.conf, line 3", fix);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "store = s3://key:hunter2/x@bucket/prefix",
                "store = s3://bucket/prefix?secretKey=hunter2",
                "store-route = s3://bucket?endpoint=http://key:hunter2@host",
                "api = https://me:hunter2@host:7001",
                "kafka = me:hunter2@host:9092",
                "java-options = -Xss1m -Daws.secretAccessKey=hunter2",
                "kafka.sasl.jaas.config = Module required password=my hunter2;",
                "kafka.ssl.key.password = my #hunter2",
                "token = hunter2"
            })
    void aMisplacedSecretIsRefusedWithoutBeingRepeated(String line) {
        Throwable error = catchThrowable(() -> file(line));

        assertThat(error).hasMessageContaining("line 1");
        assertThat(Stream.iterate(error, Objects::nonNull, Throwable::getCause))
                .noneMatch(cause -> cause.toString().contains("hunter2"));
    }

    /// Certificates are public, though Kafka hides them too.
    @Test
    void noneOfKafkasPasswordsMayGoOnACommandLine() {
        assertThat(AdminClientConfig.configDef().configKeys().values())
                .filteredOn(key -> key.type == ConfigDef.Type.PASSWORD && !key.name.contains("certificate"))
                .isNotEmpty()
                .allSatisfy(key -> assertThatThrownBy(() -> Secrets.refuseOnCommandLine(List.of("kafka." + key.name)))
                        .hasMessageContaining(key.name));
    }

    @Test
    void aTokenGivenInPlaceOfItsFileIsNotRepeated() {
        String token = Token.random().reveal();

        assertThatThrownBy(() -> Token.of(file("token-file = " + token).config(ConfigFile.ALL)))
                .hasMessageNotContaining(token)
                .hasNoCause();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFjob = fleet\r\n[a]\r\nlanes = 8\r\n",
                "job\u00a0=\u00a0fleet\u00a0\n[ a ]\n\tlanes=8",
                "; as in other INI files\njob = fleet\n[a]\nlanes = 8",
                "job = \"fleet\"\n[a]\nlanes = '8'"
            })
    void aFileMeansTheSameHoweverItWasTypedOrSaved(String text) throws IOException {
        ConfigFile file = ConfigFile.read(Files.writeString(dir.resolve("t.conf"), text));

        assertThat(file.config("a").under("")).isEqualTo(Map.of("job", "fleet", "lanes", "8"));
    }

    @Test
    void wordsMayBeInCapitals() {
        Config config =
                file("trusted-network = TRUE", "durability = Replicated").config(ConfigFile.ALL);

        assertThat(config.get(Setting.TRUSTED_NETWORK)).isTrue();
        assertThat(config.get(Setting.DURABILITY)).isEqualTo(Durability.REPLICATED);
    }

    @Test
    void anotherEncodingIsNamedAsTheFault() throws IOException {
        Path path = Files.writeString(dir.resolve("t.conf"), "job = fleet", StandardCharsets.UTF_16);

        assertThatThrownBy(() -> ConfigFile.read(path)).hasMessageContaining("as UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a #b", "a ; b", "a ;", "a // b", "#a", "\"a\"", "'a'", "a\u00a0", "a=b", ""})
    void aWrittenValueIsReadBackAsItWas(String value) {
        assertThat(file().with("a", "param.x", value).config("a").under("param."))
                .isEqualTo(Map.of("x", value));
    }

    @Test
    void aStrayLineIsNotQuoted() {
        assertThatThrownBy(() -> file("param.login = Module \\", "user \"hunter2\" password=\"hunter2\";"))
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

    @ParameterizedTest
    @ValueSource(strings = {"“/srv/state”", "‘north’", "„Nord“", "«nord»", "”norr”", "\"/srv/state”", "“/srv/state\""})
    void curlyQuotesBecomePartOfAValueOnlyInsideStraightOnes(String text) {
        assertThatThrownBy(() -> file("param.words = " + text)).hasMessageContainingAll("line 1", "straight quotes");
        assertThat(file().with(ConfigFile.ALL, "param.words", text)
                        .config(ConfigFile.ALL)
                        .under(Setting.PARAM_PREFIX))
                .containsEntry("words", text);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"north\" # was \"south\"", "\"north\"# was \"south\"", "'north' ; was 'south'"})
    void aCommentIsNeverTakenForPartOfAQuotedValue(String text) {
        assertThatThrownBy(() -> file("param.words = " + text)).hasMessageContainingAll("line 1", "a line of its own");
        assertThat(file().with(ConfigFile.ALL, "param.words", text)
                        .config(ConfigFile.ALL)
                        .under(Setting.PARAM_PREFIX))
                .containsEntry("words", text);
    }
}
