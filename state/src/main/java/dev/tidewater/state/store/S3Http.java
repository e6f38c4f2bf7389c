package dev.tidewater.state.store;

import dev.tidewater.core.base.Clock;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
/// once a write has timed out, writes wait much longer for a while, and twice as long again each time that is too
/// short.
///
/// A read that output may wait for is given up early, and made again on another connection. If the second is slow too,
/// the server is, and for a while no read is made twice.
final class S3Http implements SdkHttpClient {
    /// Enough for every thread that uses the store.
    static final int MAX_CONNECTIONS = 128;

    private static final long PATIENT_FOR_MS = 600_000;
    static final int TIMES_LONGER = 8;
    /// After this long, Amazon advises asking again.
    private static final Duration HUNG = Duration.ofSeconds(2);

    interface Read {
        boolean over(SdkHttpClient client) throws IOException;
    }

    private final Function<Duration, SdkHttpClient> connections;
    /// By the silence that each bears.
    private final Map<Duration, SdkHttpClient> clients = new ConcurrentHashMap<>();

    private final Duration silence;
    private final ScheduledExecutorService watchdog = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("s3-watchdog").factory());
    private final Clock clock;
    private Duration patience;
    private long patientUntilMs = Long.MIN_VALUE;
    private volatile long slowUntilMs = Long.MIN_VALUE;

    S3Http(Duration silence, Clock clock) {
        this(silence, clock, S3Http::waiting);
    }

    /// @param connections gives a client that bears a silence of some length
    S3Http(Duration silence, Clock clock, Function<Duration, SdkHttpClient> connections) {
        this.connections = connections;
        this.silence = silence;
        this.patience = silence;
        this.clock = clock;
        clients.put(silence, connections.apply(silence));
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
            return clients.computeIfAbsent(silence, connections).prepareRequest(request);
        }
        Duration limit = writeLimit();
        ExecutableHttpRequest write =
                new WatchedWrite(clients.computeIfAbsent(limit, connections), request, limit, watchdog);
        return new ExecutableHttpRequest() {
            @Override
            public HttpExecuteResponse call() throws IOException {
                long startMs = clock.nowMs();
                try {
                    HttpExecuteResponse answer = write.call();
                    if (hasUsedHalf(limit, startMs)) {
                        bear(limit);
                    }
                    return answer;
                } catch (SocketTimeoutException e) {
                    // A connection that cannot be opened times out early, and a longer limit would not help it.
                    bear(
                            limit.equals(silence) || !hasUsedHalf(limit, startMs)
                                    ? silence.multipliedBy(TIMES_LONGER)
                                    : limit.multipliedBy(2));
                    throw e;
                }
            }

            @Override
            public void abort() {
                write.abort();
            }
        };
    }

    boolean readSoon(Read read) throws IOException {
        if (clock.nowMs() < slowUntilMs) {
            return read.over(this);
        }
        try {
            return read.over(clients.computeIfAbsent(HUNG, connections));
        } catch (SocketTimeoutException _) {
            long startMs = clock.nowMs();
            try {
                return read.over(this);
            } finally {
                if (hasUsedHalf(HUNG, startMs)) {
                    slowUntilMs = clock.nowMs() + PATIENT_FOR_MS;
                }
            }
        }
    }

    private boolean hasUsedHalf(Duration limit, long startMs) {
        return clock.nowMs() - startMs >= limit.toMillis() / 2;
    }

    private synchronized Duration writeLimit() {
        return clock.nowMs() < patientUntilMs ? patience : silence;
    }

    /// Lets writes wait at least so long for a while.
    private synchronized void bear(Duration limit) {
        if (limit.compareTo(writeLimit()) >= 0) {
            patience = limit;
            patientUntilMs = clock.nowMs() + PATIENT_FOR_MS;
        }
    }

    @Override
    public void close() {
        watchdog.shutdownNow();
        clients.values().forEach(SdkHttpClient::close);
    }
}
