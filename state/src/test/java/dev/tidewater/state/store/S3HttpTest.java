package dev.tidewater.state.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.state.FakeTime;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

class S3HttpTest {
    private static final Duration SILENCE = Duration.ofMillis(200);

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aWriteThatTheServerStopsTakingTimesOut() throws IOException {
        byte[] body = new byte[32 << 20];
        try (ServerSocket deaf = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                S3Http http = new S3Http(SILENCE, new FakeTime(1))) {
            HttpExecuteRequest write = HttpExecuteRequest.builder()
                    .request(SdkHttpRequest.builder()
                            .method(SdkHttpMethod.PUT)
                            .uri(URI.create("http://127.0.0.1:" + deaf.getLocalPort() + "/bucket/file"))
                            .putHeader("Content-Length", Integer.toString(body.length))
                            .build())
                    .contentStreamProvider(() -> new ByteArrayInputStream(body))
                    .build();

            assertThatThrownBy(http.prepareRequest(write)::call).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void afterAWriteHasTimedOutTheNextIsNotGivenUpAsSoon() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
                S3Http http = new S3Http(SILENCE, new FakeTime(1))) {
            HttpExecuteRequest write = HttpExecuteRequest.builder()
                    .request(SdkHttpRequest.builder()
                            .method(SdkHttpMethod.PUT)
                            .uri(URI.create("http://127.0.0.1:" + silent.getLocalPort() + "/bucket/file"))
                            .build())
                    .build();
            assertThatThrownBy(http.prepareRequest(write)::call).isInstanceOf(SocketTimeoutException.class);

            long startNs = System.nanoTime();
            assertThatThrownBy(http.prepareRequest(write)::call).isInstanceOf(SocketTimeoutException.class);
            assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                    .isGreaterThan(SILENCE.multipliedBy(S3Http.TIMES_LONGER - 1));
        }
    }
}
