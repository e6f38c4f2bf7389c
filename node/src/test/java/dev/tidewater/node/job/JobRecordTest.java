package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Json;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.Fencing;
import dev.tidewater.node.config.Config;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobRecordTest {
    private static final Config FLEET = Config.empty().with(Map.of("job", "fleet"));

    @TempDir
    Path dir;

    private static JobRecord record(JobCode code, Map<String, String> params) {
        return new JobRecord(
                JobRecord.VERSION,
                "id",
                code.job().name(),
                code.fingerprint(),
                params,
                new JobSpec(4, 64, 1, 4, "secret", Map.of()),
                Durability.SYNCED,
                Fencing.MARKER,
                Map.of(),
                "/store",
                null,
                Map.of(),
                null,
                null,
                null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            param.window | 20s        | window was 10s, and is now 20s
            param.grace  | 1s         | grace was not given
            lanes        | 8          | lanes was 4, and is now 8
            durability   | replicated | durability was synced
            store        | /other     | store was /store
            """)
    void aChangedSettingIsRefused(String name, String value, String said) {
        JobCode code = JobCode.load(FLEET);
        JobRecord job = JobRecord.decode(Json.write(record(code, Map.of("window", "10s"))));

        assertThat(job.layout(code, FLEET.with(Map.of("param.window", "10s", "lanes", "4")))
                        .stages())
                .hasSize(3);
        assertThatThrownBy(() -> job.layout(code, FLEET.with(Map.of(name, value))))
                .hasMessageContaining(said);
    }

    @Test
    void aRebuiltJarIsAcceptedAndAChangedOneIsNot() throws IOException {
        JobRecord job = record(jar("out", 1), Map.of());

        assertThat(job.layout(jar("out", 2), Config.empty()).graph().name()).isEqualTo("copy");
        JobCode changed = jar("elsewhere", 3);
        assertThatThrownBy(() -> job.layout(changed, Config.empty())).hasMessageContaining("its code was sha256:");
    }

    @Test
    void lookingForAVersionDoesNotMakeAnEmptyMountPointAStore() {
        JobCode code = JobCode.load(FLEET);
        VersionStore versions =
                new VersionStore(record(code, Map.of()), code, code.graph(Map.of()), dir.toString(), dir);

        assertThatThrownBy(() -> versions.graph(new JobVersion(2, "0".repeat(64), 0)))
                .hasMessageContaining("Cannot read");
        assertThatThrownBy(() -> VersionStoreTest.storeSecond(versions, Map.of()))
                .hasMessageContaining("Cannot write");
        assertThat(dir).isEmptyDirectory();
    }

    @Test
    void aNewerFormatIsRefused() {
        assertThatThrownBy(() -> JobRecord.decode("{\"version\": 99}".getBytes(UTF_8)))
                .hasMessageContaining("format 99");
    }

    private JobCode jar(String sink, int build) throws IOException {
        Path source = Files.writeString(dir.resolve("Copy.java"), """
                import dev.tidewater.api.*;
                public class Copy implements Job {
                    public String name() { return "copy"; }
                    public void define(Flow flow, Params params) {
                        flow.source("in", Codecs.strings(), Codecs.strings()).sink("%s", Codecs.strings());
                    }
                }
                """.formatted(sink));
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(null, null, null, "-cp", System.getProperty("java.class.path"), source.toString()))
                .isZero();
        Path jar = dir.resolve(build + ".jar");
        Map<String, byte[]> files = Map.of(
                "Copy.class", Files.readAllBytes(dir.resolve("Copy.class")),
                "META-INF/services/dev.tidewater.api.Job", "Copy".getBytes(UTF_8),
                "META-INF/MANIFEST.MF", ("Build: " + build + "\n").getBytes(UTF_8));
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(jar))) {
            for (Map.Entry<String, byte[]> file : files.entrySet()) {
                ZipEntry entry = new ZipEntry(file.getKey());
                entry.setTime(build * 1_000_000_000_000L);
                out.putNextEntry(entry);
                out.write(file.getValue());
            }
        }
        return JobCode.load(Config.empty().with(Map.of("job", jar.toString())));
    }
}
