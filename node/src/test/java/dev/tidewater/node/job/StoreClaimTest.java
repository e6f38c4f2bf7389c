package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreClaimTest {
    @Test
    void whatAnInterruptedClaimLeftIsNoOtherJob(@TempDir Path store) throws IOException {
        Files.createFile(Files.createDirectories(store.resolve("job")).resolve("one.1234.tmp"));

        StoreClaim.claim(store.toString(), "one");

        assertThat(store.resolve("job/one")).exists();
        assertThatThrownBy(() -> StoreClaim.claim(store.toString(), "two")).hasMessageContaining("another job");
    }
}
