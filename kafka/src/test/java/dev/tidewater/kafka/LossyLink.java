package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/// A way to a lone broker that can lose what goes in one direction.
final class LossyLink implements AutoCloseable {
    enum Direction {
        NEITHER,
        REQUESTS,
        ANSWERS
    }

    final KafkaConfig config;
    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final AtomicInteger lostBytes = new AtomicInteger();
    /// What was lost on its way to each socket.
    private final Map<Socket, ByteArrayOutputStream> lost = new ConcurrentHashMap<>();

    private final int brokerPort;
    private volatile Direction lossy = Direction.NEITHER;

    /// Carries a connection's first answers in its own way.
    interface Greeting {
        void carry(Socket broker, Socket client) throws IOException;
    }

    LossyLink(KafkaConfig direct) throws IOException {
        this(direct, (_, _) -> {});
    }

    LossyLink(KafkaConfig direct, Greeting greeting) throws IOException {
        config = direct.withProperty(KafkaConfig.ROUTES, direct.bootstrap() + "=127.0.0.1:" + server.getLocalPort());
        brokerPort = URI.create("//" + direct.bootstrap()).getPort();
        run(() -> {
            while (true) {
                Socket client = server.accept();
                Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort);
                sockets.addAll(List.of(client, broker));
                run(() -> carry(client, broker, Direction.REQUESTS));
                run(() -> {
                    greeting.carry(broker, client);
                    carry(broker, client, Direction.ANSWERS);
                });
            }
        });
    }

    void lose(Direction direction) {
        lossy = direction;
    }

    int lostBytes() {
        return lostBytes.get();
    }

    boolean hasLost(String text) {
        return lost.values().stream().anyMatch(bytes -> bytes.toString(UTF_8).contains(text));
    }

    /// Gives the broker the lost requests that hold this text after all, and waits for its answers.
    void deliverLate(String text) throws IOException {
        for (ByteArrayOutputStream bytes : lost.values()) {
            for (ByteBuffer all = ByteBuffer.wrap(bytes.toByteArray()); all.remaining() >= Integer.BYTES; ) {
                byte[] request = new byte[Math.min(all.remaining(), Integer.BYTES + all.getInt(all.position()))];
                all.get(request);
                if (new String(request, UTF_8).contains(text)) {
                    try (Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort)) {
                        broker.setSoTimeout((int) Rig.TIMEOUT.toMillis());
                        broker.getOutputStream().write(request);
                        new DataInputStream(broker.getInputStream()).readInt();
                    }
                }
            }
        }
    }

    /// Closes the connections so far, and loses nothing on later ones.
    void mend() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        lossy = Direction.NEITHER;
    }

    private void carry(Socket from, Socket to, Direction direction) throws IOException {
        byte[] bytes = new byte[1 << 16];
        try (to) {
            for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
                if (lossy == direction) {
                    lost.computeIfAbsent(to, _ -> new ByteArrayOutputStream()).write(bytes, 0, count);
                    lostBytes.addAndGet(count);
                } else {
                    to.getOutputStream().write(bytes, 0, count);
                }
            }
        }
    }

    private interface Duty {
        void untilClosed() throws IOException;
    }

    private static void run(Duty duty) {
        Thread.ofVirtual().start(() -> {
            try {
                duty.untilClosed();
            } catch (IOException _) {
                // Its socket was closed.
            }
        });
    }

    @Override
    public void close() throws IOException {
        server.close();
        mend();
    }
}
