package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.SendBuilder;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/// One socket, with at most one call on it: a broker serves a connection's requests in turn, so more would only queue.
/// It is never reopened.
final class Connection {
    /// An answer this late sends the client to ask who leads.
    private static final long OVERDUE_NS = 300 * MS;

    private static final long UNUSED_NS = 60 * SECOND;

    final String id;
    private final Network network;
    private final Pool pool;
    private final LoopTime time;
    private final Addresses.Choice choice;
    private boolean hasDialled;
    private @Nullable ApiVersionsResponseData versions;
    private @Nullable Call<?> call;
    /// Of the request that awaits its answer.
    private @Nullable RequestHeader header;

    private int correlationId;
    /// When the current call began, or the last one and its throttle ended.
    private long sinceNs;

    private long establishedNs;
    private OptionalLong informedNs = OptionalLong.empty();
    private boolean closed;

    Connection(String id, Network network, Pool pool) {
        this.id = id;
        this.network = network;
        this.pool = pool;
        this.time = network.time;
        this.sinceNs = time.nowNs();
        this.choice = pool.broker.addresses.choose();
    }

    boolean isFree() {
        return call == null;
    }

    /// Whether the broker has answered on this socket, and so counts its idle time.
    boolean isEstablished() {
        return versions != null;
    }

    long establishedNs() {
        return establishedNs;
    }

    /// Since when the routes have held what its broker knew after it was established. Until then, that is being asked.
    OptionalLong informedNs(Routes routes) {
        if (informedNs.isEmpty() && routes.hasToldLeaders(pool.broker, establishedNs)) {
            informedNs = OptionalLong.of(time.exactNs());
        }
        return informedNs;
    }

    /// Sends the call now, or as soon as the connection is established.
    void start(Call<?> newCall) {
        call = newCall;
        sinceNs = time.nowNs();
        time.wakeAt(sinceNs + newCall.waitNs() + OVERDUE_NS);
        if (versions != null) {
            send(newCall, versions);
        }
    }

    /// Moves the handshake on, and gives up on a silent broker. Returns whether an answer is overdue.
    boolean check() {
        if (call == null && versions != null) {
            if (time.reached(sinceNs + UNUSED_NS)) {
                close();
            }
            return false;
        }
        if (!hasDialled && choice.address().isDone()) {
            dial();
        }
        if (versions == null && header == null && network.isReady(this)) {
            write(Api.VERSIONS, Api.VERSIONS.newest(), new ApiVersionsRequestData());
        }
        long dueNs = sinceNs + (call == null ? 0 : call.waitNs());
        if (closed || !time.reached(dueNs + OVERDUE_NS)) {
            return false;
        }
        if (pool.broker.lostLeadershipSince(sinceNs)) {
            fail("it is silent and no longer leads");
        } else if (time.reached(dueNs + pool.timeoutNs())) {
            pool.onTimeout();
            fail("no answer in time");
        }
        return true;
    }

    private void dial() {
        hasDialled = true;
        try {
            network.dial(this, choice.address().join());
        } catch (CompletionException e) {
            fail(String.valueOf(requireNonNull(e.getCause()).getMessage()));
        } catch (IOException e) {
            fail(e.toString());
        }
    }

    void onResponse(ByteBuffer payload) {
        AbstractResponse response;
        try {
            response = AbstractResponse.parseResponse(payload, requireNonNull(header, "no request was sent"));
        } catch (RuntimeException e) {
            fail("unreadable answer: " + e);
            return;
        }
        header = null;
        if (versions == null) {
            versions = (ApiVersionsResponseData) response.data();
            establishedNs = time.exactNs();
            if (call != null) {
                send(call, versions);
            }
            return;
        }
        Call<?> answered = requireNonNull(call);
        call = null;
        long throttleNs = response.throttleTimeMs() * MS;
        sinceNs = time.nowNs() + throttleNs;
        pool.onAnswer(answered.bytes(), throttleNs);
        answered.answer(response.data());
    }

    void fail(String reason) {
        if (closed) {
            return;
        }
        close();
        if (versions == null) {
            pool.broker.addresses.onUnreachable(choice);
        }
        // Brokers close idle connections as a matter of course.
        if (call != null || versions == null) {
            network.onTrouble(pool.broker, reason);
            pool.onFailure();
        }
        if (call != null) {
            call.onLost().run();
        }
    }

    private void close() {
        closed = true;
        pool.remove(this);
        network.close(this);
    }

    private void send(Call<?> next, ApiVersionsResponseData offered) {
        Api<?> api = next.api();
        ApiVersionsResponseData.ApiVersion range = offered.apiKeys().find(api.key().id);
        if (range == null || range.maxVersion() < api.oldest() || range.minVersion() > api.newest()) {
            fail("it supports none of versions %d to %d of %s".formatted(api.oldest(), api.newest(), api.key()));
        } else {
            write(api, Math.min(api.newest(), range.maxVersion()), next.request());
        }
    }

    private void write(Api<?> api, int version, ApiMessage request) {
        correlationId = (correlationId + 1) & 0xfff_ffff; // SASL reserves the highest ids.
        header = new RequestHeader(api.key(), (short) version, network.clientId, correlationId);
        network.count(api.cost(), 1);
        try {
            Send bytes = SendBuilder.buildRequestSend(header, request);
            network.write(this, api.key() == ApiKeys.PRODUCE ? new UnbrokenSend(bytes, time.exact) : bytes);
        } catch (IOException e) {
            fail(e.toString());
        }
    }
}
