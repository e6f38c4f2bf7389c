package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.errors.InconsistentClusterIdException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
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

    final String id;
    private final Network network;
    private final Pool pool;
    private final LoopTime time;
    private final Dialer dialer;
    /// Null until the dialer has given it its turn.
    private Addresses.@Nullable Choice choice;

    private long turnNs;
    private long setUpDueNs;
    private boolean hasDialled;
    /// When the TCP handshake was seen to be over, or 0.
    private long connectedNs;

    private long offeredNs;
    private boolean isEstablished;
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
        this.dialer = pool.broker.dialer;
    }

    boolean isFree() {
        return call == null;
    }

    /// Whether the broker has answered on this socket, and so counts its idle time.
    boolean isEstablished() {
        return isEstablished;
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
        if (isEstablished) {
            send(newCall);
        }
    }

    /// Moves the handshake on, and gives up on a silent broker. Returns whether an answer is overdue.
    boolean check() {
        if (!isEstablished) {
            open();
        } else if (call == null) {
            if (time.reached(sinceNs + network.settings.idleNs)) {
                close();
            }
            return false;
        } else if (header == null) {
            answer(call, call.api().unsupported(call.request()), 0);
            time.wakeAt(time.nowNs());
            return false;
        }
        long dueNs = sinceNs + (call == null ? 0 : call.waitNs());
        if (closed || !time.reached(dueNs + OVERDUE_NS)) {
            return false;
        }
        if (pool.broker.lostLeadershipSince(sinceNs)) {
            giveUp("it is silent and no longer leads");
        } else if (time.reached(dueNs + pool.timeoutNs())) {
            if (isEstablished) {
                pool.onTimeout();
            }
            giveUp(isEstablished ? "no answer in time" : "it has yet to take a new connection");
        }
        return true;
    }

    private void open() {
        if (choice == null) {
            if (dialer.isBackingOff()) {
                fail(requireNonNull(dialer.failure()));
            }
            if (closed || !dialer.isTurnOf(this)) {
                return;
            }
            choice = pool.broker.addresses.choose();
            turnNs = time.nowNs();
            setUpDueNs = turnNs + dialer.setUpTimeoutNs();
        }
        dialer.onWaiting(time.nowNs() - turnNs);
        if (connectedNs == 0 && network.isConnected(this)) {
            connectedNs = time.nowNs();
        }
        if (time.reached(setUpDueNs)) {
            dialer.onTimeout();
            fail("it has not taken a new connection within socket.connection.setup.timeout.ms");
        } else if (!hasDialled && choice.address().isDone()) {
            dial(choice);
        } else if (header == null && network.isReady(this)) {
            write(Api.VERSIONS, Api.VERSIONS.newest(), new ApiVersionsRequestData());
        }
    }

    private void dial(Addresses.Choice chosen) {
        hasDialled = true;
        try {
            network.dial(this, chosen.address().join());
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
        if (isEstablished) {
            answer(requireNonNull(call), response.data(), response.throttleTimeMs() * MS);
            return;
        }
        try {
            greet(response.data());
        } catch (UnsupportedVersionException e) {
            network.onRefusal(this, e);
        } catch (InconsistentClusterIdException e) {
            fail(String.valueOf(e.getMessage()));
        }
    }

    private void greet(ApiMessage answer) {
        if (answer instanceof ApiVersionsResponseData offered) {
            Handshake.checkVersions(offered);
            versions = offered;
            offeredNs = time.nowNs();
            write(Api.METADATA, Api.METADATA.versionAmong(offered), new MetadataRequestData().setTopics(List.of()));
            return;
        }
        network.onGreeted(((MetadataResponseData) answer).clusterId());
        isEstablished = true;
        establishedNs = time.exactNs();
        dialer.onGreeted(offeredNs - connectedNs, time.nowNs() - offeredNs);
        dialer.onEstablished(this, time.nowNs() - turnNs);
        if (call != null) {
            start(call);
        }
    }

    private void answer(Call<?> answered, ApiMessage answer, long throttleNs) {
        call = null;
        sinceNs = time.nowNs() + throttleNs;
        pool.onAnswer(answered.bytes(), throttleNs);
        answered.answer(answer);
    }

    /// A connection that waits for its turn, here or at the broker, keeps its place and loses only its call. A broker
    /// that limits new connections would count an abandoned one too.
    private void giveUp(String reason) {
        if (isEstablished || (hasDialled && !network.isConnected(this))) {
            fail(reason);
        } else {
            loseCall(reason);
        }
    }

    void fail(String reason) {
        if (closed) {
            return;
        }
        close();
        if (!isEstablished && choice != null) {
            pool.broker.addresses.onUnreachable(choice);
            dialer.onFailure(reason);
        }
        // Brokers close idle connections as a matter of course.
        if (call != null || !isEstablished) {
            loseCall(reason);
        }
    }

    private void loseCall(String reason) {
        Call<?> lost = call;
        call = null;
        sinceNs = time.exactNs();
        network.onTrouble(pool.broker, reason);
        pool.onFailure();
        if (lost != null) {
            lost.onLost().run();
        }
    }

    private void close() {
        closed = true;
        dialer.leave(this);
        pool.remove(this);
        network.close(this);
    }

    /// A call that the broker does not offer is left for [#check], since no caller expects its answer at once.
    private void send(Call<?> next) {
        int version = next.api().versionAmong(requireNonNull(versions));
        if (version < 0) {
            time.wakeAt(time.nowNs());
        } else {
            write(next.api(), version, next.request());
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
