package dev.tidewater.broker;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Listens on a broker's quorum port. It answers other brokers' [Question]s about the disk, before Kafka runs and
/// while it does. Every other connection is passed on to Kafka's controller, so a cluster needs no further port.
final class Door implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(Door.class);
    private static final Duration IDLE = Duration.ofMinutes(15);
    private static final int MOST_CONNECTIONS = 2048;
    private static final int MOST_QUESTION_BYTES = 2 << 20;

    private static final int MOST_QUESTIONS = 64;

    private final Disk disk;
    private final boolean hasPeers;
    private final ServerSocket listener = new ServerSocket();
    /// Bound but not listening, which keeps the port for Kafka and still lets Kafka bind it.
    private final Socket inner = new Socket();

    private final Waivers waivers = new Waivers();
    private final LastSeen lastSeen;
    private final Semaphore connections = new Semaphore(MOST_CONNECTIONS);
    /// Far fewer, so that questions cannot crowd out the controllers' traffic.
    private final Semaphore questions = new Semaphore(MOST_QUESTIONS);

    private volatile boolean admitted;

    /// @param hasPeers a lone broker may demand a login of its clients, so it hands out no records here, and lets
    ///     no other machine in
    Door(InetSocketAddress address, Disk disk, boolean hasPeers) throws IOException {
        this.hasPeers = hasPeers;
        this.disk = disk;
        lastSeen = new LastSeen(disk);
        inner.setReuseAddress(true);
        inner.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        listener.bind(address);
    }

    /// Until this, connections wait.
    void open() {
        start(this::accept);
    }

    Waivers waivers() {
        return waivers;
    }

    LastSeen lastSeen() {
        return lastSeen;
    }

    Report report() throws IOException {
        MetadataLog metadata = disk.metadata();
        LogEnd end = metadata.end();
        return new Report(
                disk.clusterId(),
                admitted,
                disk.lack(),
                end,
                Stall.at(disk, end),
                metadata.election(),
                waivers.brokers());
    }

    InetSocketAddress address() {
        return (InetSocketAddress) listener.getLocalSocketAddress();
    }

    /// Where Kafka's controller is to listen.
    InetSocketAddress controller() {
        return (InetSocketAddress) inner.getLocalSocketAddress();
    }

    void admit() {
        admitted = true;
    }

    /// Threads of the platform, so that reading a log cannot hold up the controllers' traffic.
    private static void start(Runnable task) {
        Thread.ofPlatform().daemon().name("tidewater-door").start(task);
    }

    private void accept() {
        while (!listener.isClosed()) {
            try {
                Wire wire = new Wire(listener.accept());
                if ((hasPeers || isFromThisMachine(wire.socket())) && connections.tryAcquire()) {
                    start(() -> serve(wire));
                } else {
                    wire.close();
                }
            } catch (IOException e) {
                LOG.debug("Cannot accept a connection", e);
                LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
            }
        }
    }

    private static boolean isFromThisMachine(Socket socket) {
        return socket.getInetAddress().isLoopbackAddress()
                || socket.getInetAddress().equals(socket.getLocalAddress());
    }

    private void serve(Wire wire) {
        try (wire) {
            wire.socket().setTcpNoDelay(true);
            wire.socket().setSoTimeout((int) Wire.PROMPTLY.toMillis());
            int first = wire.receiveInt();
            if (first == Question.GREETING) {
                answerIfRoom(wire);
            } else if (admitted) {
                wire.socket().setSoTimeout((int) IDLE.toMillis());
                passOn(first, wire);
            }
        } catch (IOException e) {
            LOG.debug("A connection ended", e);
        } catch (RuntimeException e) {
            LOG.warn("Cannot tell another broker what this disk holds", e);
        } finally {
            connections.release();
        }
    }

    private void answerIfRoom(Wire wire) throws IOException {
        if (questions.tryAcquire()) {
            try {
                answer(wire.receiveJson(Question.class, MOST_QUESTION_BYTES), wire);
            } finally {
                questions.release();
            }
        }
    }

    private void answer(Question question, Wire wire) throws IOException {
        switch (question.kind()) {
            case REPORT -> wire.sendJson(report());
            case WAIVE -> {
                waivers.add(question.brokers());
                wire.sendJson(report());
            }
            case PARTITIONS -> wire.sendJson(disk.metadata().partitions());
            case REACHED -> wire.sendJson(new Reached(disk.metadata().reached()));
            case LAST_SEEN -> wire.sendJson(lastSeen.reached());
            case SYNCED -> wire.sendJson(admitted ? disk.metadata().sync() : -1);
            case ENDS -> wire.sendJson(disk.ends(question.partitions()));
            case BATCHES -> {
                if (!hasPeers) {
                    return;
                }
                LogFiles files = new LogFiles(disk.folder(question.partitions().getFirst()));
                wire.sendJson(files.start());
                OutputStream out = new BufferedOutputStream(wire.out(), 1 << 16);
                files.read(question.offset(), one -> out.write(Utils.toArray(one.buffer())));
                out.flush();
            }
        }
    }

    private void passOn(int first, Wire outside) throws IOException {
        try (Wire kafka = Wire.to(controller(), Duration.ZERO)) {
            kafka.sendInt(first);
            start(() -> pump(kafka, outside));
            pump(outside, kafka);
        }
    }

    private static void pump(Wire from, Wire to) {
        try (from;
                to) {
            from.socket().getInputStream().transferTo(to.out());
        } catch (IOException e) {
            LOG.debug("A connection to the controller ended", e);
        }
    }

    @Override
    public void close() throws IOException {
        listener.close();
        inner.close();
    }
}
