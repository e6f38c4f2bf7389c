package dev.tidewater.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.model.S3Exception;

class PatientStoreTest {
    @TempDir
    Path folder;

    @Test
    void aCallThatGotNoAnswerIsMadeAgain() throws IOException {
        assertThat(putAfter(SdkClientException.create("closed", new IOException()), answer(502)))
                .containsExactly(7);
    }

    @Test
    void aRefusalIsNot() {
        assertThatThrownBy(() -> putAfter(answer(403))).hasCauseInstanceOf(S3Exception.class);
    }

    private static Exception answer(int status) {
        return S3Exception.builder().statusCode(status).build();
    }

    private byte[] putAfter(Exception... failures) throws IOException {
        Iterator<Exception> left = List.of(failures).iterator();
        try (CheckpointStore store = new PatientStore(CheckpointStore.open(folder.toString()))) {
            store.put("folder", "file", out -> {
                if (left.hasNext()) {
                    throw new IOException(left.next());
                }
                out.write(7);
            });
            return store.get("folder", "file");
        }
    }
}
