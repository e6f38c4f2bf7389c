package dev.tidewater.node.exchange;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.wire.ByteReader;
import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;

/// A connection from a receiving writer to a sending one. One thread reads it and one writes it.
///
/// A frame is its length, its kind, the number of the subscription that it concerns, and its fields.
final class Wire {
    static final int SUBSCRIBE = 0;
    static final int CANCEL = 1;
    static final int RECORD = 2;
    static final int FRONTIER = 3;

    final SocketChannel channel;
    private final ByteWriter out = new ByteWriter();
    private final ByteBuffer in = ByteBuffer.allocate(256 << 10);
    private final ByteReader frame = new ByteReader();
    private int written;

    Wire(SocketChannel channel) throws IOException {
        this.channel = channel;
        channel.configureBlocking(false);
        channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    }

    void send(int kind, long subscription, Consumer<ByteWriter> fields) {
        int start = out.reserve(Integer.BYTES);
        out.putByte(kind);
        out.putVarint(subscription);
        fields.accept(out);
        ByteBuffer.wrap(out.array()).putInt(start, out.length() - start - Integer.BYTES);
    }

    boolean hasUnwritten() {
        return written < out.length();
    }

    /// Writes what the socket takes. A broken connection is closed, and its receiver makes another.
    void flush() {
        try {
            written += channel.write(ByteBuffer.wrap(out.array(), written, out.length() - written));
        } catch (IOException e) {
            close();
            written = out.length();
        }
        if (!hasUnwritten()) {
            out.truncate(0);
            written = 0;
        }
    }

    void receive(Consumer<ByteReader> frames) {
        try {
            if (channel.read(in) < 0) {
                close();
            }
        } catch (IOException e) {
            close();
        }
        in.flip();
        while (in.remaining() >= Integer.BYTES && in.remaining() - Integer.BYTES >= in.getInt(in.position())) {
            int length = in.getInt();
            frames.accept(frame.reset(in.array(), in.position(), length));
            in.position(in.position() + length);
        }
        in.compact();
    }

    void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }
}
