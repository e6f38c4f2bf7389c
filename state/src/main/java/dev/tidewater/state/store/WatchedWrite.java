package dev.tidewater.state.store;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;

/// A request that times out when the server stops taking its body. A socket's own time-out bounds only reads, and a
/// limit on the whole call would never let a slow upload finish.
final class WatchedWrite implements ExecutableHttpRequest {
    private static final int LOOKS_PER_SILENCE = 8;

    private final ExecutableHttpRequest write;
    private final Duration silence;
    private final ScheduledExecutorService watchdog;
    private volatile long advancedNs = System.nanoTime();
    private volatile boolean hasTimedOut;

    WatchedWrite(SdkHttpClient http, HttpExecuteRequest request, Duration silence, ScheduledExecutorService watchdog) {
        this.silence = silence;
        this.watchdog = watchdog;
        HttpExecuteRequest.Builder watched = HttpExecuteRequest.builder().request(request.httpRequest());
        request.contentStreamProvider().ifPresent(body -> watched.contentStreamProvider(() -> watch(body.newStream())));
        write = http.prepareRequest(watched.build());
    }

    private InputStream watch(InputStream body) {
        return new FilterInputStream(body) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                advancedNs = System.nanoTime();
                return in.read(into, offset, length);
            }
        };
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
        long periodNs = silence.toNanos() / LOOKS_PER_SILENCE;
        Future<?> looks = watchdog.scheduleWithFixedDelay(this::look, periodNs, periodNs, TimeUnit.NANOSECONDS);
        try {
            return write.call();
        } catch (IOException | RuntimeException e) {
            if (hasTimedOut) {
                throw new SocketTimeoutException("the server has taken nothing for " + silence.toSeconds() + " s");
            }
            throw e;
        } finally {
            looks.cancel(false);
        }
    }

    private void look() {
        if (System.nanoTime() - advancedNs > silence.toNanos()) {
            hasTimedOut = true;
            write.abort();
        }
    }

    @Override
    public void abort() {
        write.abort();
    }
}
