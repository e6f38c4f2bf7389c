package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.model.Erasure;
import dev.tidewater.node.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFileTest {
    @TempDir
    Path dir;

    private List<String> read(byte[] content) throws IOException {
        return KeyFile.read(Files.write(dir.resolve("keys"), content), key -> key.getBytes(UTF_8)).stream()
                .map(key -> new String(key, UTF_8))
                .toList();
    }

    @Test
    void aSpreadsheetsExportIsRead() throws IOException {
        assertThat(read("\uFEFFVIN1\r\n\r\nZoë Müller\r\nVIN3".getBytes(UTF_8)))
                .containsExactly("VIN1", "Zoë Müller", "VIN3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"VIN2\"", "VIN2 ", " VIN2", "VIN2\tred"})
    void aLineThatMayMeanAnotherKeyIsRefused(String line) {
        assertThatThrownBy(() -> read(("VIN1\n" + line).getBytes(UTF_8)))
                .isInstanceOf(UserError.class)
                .hasMessageContaining("on line 2")
                .hasMessageEndingWith("Nothing has been erased.");
    }

    @Test
    void otherEncodingsEmptyFilesAndTooManyKeysAreRefused() {
        assertThatThrownBy(() -> read("VIN1".getBytes(UTF_16))).hasMessageContaining("is not UTF-8");
        assertThatThrownBy(() -> read(new byte[0])).hasMessageContaining("has no key");
        assertThatThrownBy(() -> read("k\n".repeat(Erasure.MOST_KEYS + 1).getBytes(UTF_8)))
                .hasMessageContaining("more than 100000 keys");
    }

    @Test
    void aBadHexadecimalKeyIsNamedByItsLine() throws IOException {
        Path file = Files.writeString(dir.resolve("keys"), "00ff\nxyz\n");

        assertThatThrownBy(() -> KeyFile.read(file, HexFormat.of()::parseHex)).hasMessageContaining("no key on line 2");
    }
}
