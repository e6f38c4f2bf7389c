package dev.tidewater.state.store;

import dev.tidewater.core.model.Clock;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

/// The connections to an S3 server, and how long its answers are waited for.
///
/// Giving up on a write wastes what the server has done for it, and an overloaded one might then never finish any. So
/// once a write has timed out, writes wait much longer for a while.
final class S3Http implements SdkHttpClient {
    /// Enough for every thread that uses the store.
    static final int MAX_CONNECTIONS = 128;

    private static final long PATIENT_FOR_MS = 600_000;
    static final int TIMES_LONGER = 8;

    private final SdkHttpClient usual;
    private final SdkHttpClient patient;
    private final Duration silence;
    private final ScheduledExecutorService watchdog = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("s3-watchdog").factory());
    private final Clock clock;
    private volatile long patientUntilMs = Long.MIN_VALUE;

    S3Http(Duration silence, Clock clock) {
        this(silence, clock, S3Http::waiting);
    }

    /// @param connections gives a client that bears a silence of some length
    S3Http(Duration silence, Clock clock, Function<Duration, SdkHttpClient> connections) {
        this.usual = connections.apply(silence);
        this.patient = connections.apply(silence.multipliedBy(TIMES_LONGER));
        this.silence = silence;
        this.clock = clock;
    }

    private static SdkHttpClient waiting(Duration silence) {
        return Apache5HttpClient.builder()
                .maxConnections(MAX_CONNECTIONS)
                .expectContinueEnabled(false)
                .connectionTimeout(Duration.ofSeconds(3))
                .socketTimeout(silence)
                .build();
    }

    @Override
    public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
        if (request.httpRequest().method() != SdkHttpMethod.PUT) {
            return usual.prepareRequest(request);
        }
        boolean isPatient = clock.nowMs() < patientUntilMs;
        ExecutableHttpRequest write = new WatchedWrite(
                isPatient ? patient : usual, request, silence.multipliedBy(isPatient ? TIMES_LONGER : 1), watchdog);
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                try {
                    return write.call();
                } catch (SocketTimeoutException e) {
                    patientUntilMs = clock.nowMs() + PATIENT_FOR_MS;
                    throw e;
                }
            }

            @Override
            public void abort() {
                write.abort();
            }
        };
    }

    @Override
    public void close() {
        watchdog.shutdownNow();
        usual.close();
        patient.close();
    }
}
