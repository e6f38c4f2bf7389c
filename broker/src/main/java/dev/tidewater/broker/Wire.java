package dev.tidewater.broker;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;

/// A connection between brokers, on which each message follows its length, as in Kafka's protocol.
record Wire(Socket socket) implements Closeable {
    /// Time enough for a broker that runs to answer something simple.
    static final Duration PROMPTLY = Duration.ofSeconds(2);

    private static final int MOST_BYTES = 64 << 20;
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /// @param patience for each read; zero is no limit
    static Wire to(InetSocketAddress address, Duration patience) throws IOException {
        Socket socket = new Socket();
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout((int) patience.toMillis());
            socket.connect(resolved(address), (int) PROMPTLY.toMillis());
            return new Wire(socket);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    static InetSocketAddress resolved(InetSocketAddress address) {
        return new InetSocketAddress(address.getHostString(), address.getPort());
    }

    OutputStream out() throws IOException {
        return socket.getOutputStream();
    }

    void sendInt(int value) throws IOException {
        out().write(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
    }

    int receiveInt() throws IOException {
        return new DataInputStream(socket.getInputStream()).readInt();
    }

    void send(byte[] message) throws IOException {
        sendInt(message.length);
        out().write(message);
    }

    byte[] receive() throws IOException {
        return receive(MOST_BYTES);
    }

    private byte[] receive(int mostBytes) throws IOException {
        int size = receiveInt();
        if (size < 0 || size > mostBytes) {
            throw new IOException("a message of " + size + " bytes");
        }
        byte[] message = socket.getInputStream().readNBytes(size);
        if (message.length < size) {
            throw new EOFException();
        }
        return message;
    }

    void sendJson(Object message) throws IOException {
        send(JSON.writeValueAsBytes(message));
    }

    <T> T receiveJson(Class<T> type) throws IOException {
        return receiveJson(type, MOST_BYTES);
    }

    <T> T receiveJson(Class<T> type, int mostBytes) throws IOException {
        return JSON.readValue(receive(mostBytes), type);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
