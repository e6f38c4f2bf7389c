package dev.tidewater.kafka;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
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
    private volatile Direction lossy = Direction.NEITHER;

    LossyLink(KafkaConfig direct) throws IOException {
        config = direct.withProperty(KafkaConfig.ROUTES, direct.bootstrap() + "=127.0.0.1:" + server.getLocalPort());
        int brokerPort = URI.create("//" + direct.bootstrap()).getPort();
        run(() -> {
            while (true) {
                Socket client = server.accept();
                Socket broker = new Socket(InetAddress.getLoopbackAddress(), brokerPort);
                sockets.addAll(List.of(client, broker));
                run(() -> carry(client, broker, Direction.REQUESTS));
                run(() -> carry(broker, client, Direction.ANSWERS));
            }
        });
    }

    void lose(Direction direction) {
        lossy = direction;
    }

    int lostBytes() {
        return lostBytes.get();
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
