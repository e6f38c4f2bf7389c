package dev.tidewater.node.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.ByteReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/// A writer's thread for reading sockets. Writers find each other through a directory that has a file for each port.
final class Sockets implements Runnable {
    private static final int FIRST_PORT = Integer.getInteger("exchange.port", 32_600);
    private static final int PORTS = 64;
    private static final long TEND_MS = 100;

    /// A request to this writer as a sender. Without a lane, it cancels.
    record Request(Backup.Subscriber from, @Nullable LaneId lane, long fromMs) {}

    final Queue<Request> requests = new ConcurrentLinkedQueue<>();
    private final Path directory;
    private final Runnable wakeup;
    private final Selector selector = Selector.open();
    private final ServerSocketChannel server = ServerSocketChannel.open();
    private final Queue<Merge> opened = new ConcurrentLinkedQueue<>();
    private final Map<Long, Merge> merges = new HashMap<>();
    private final Map<String, Wire> senders = new HashMap<>();
    private final Map<String, BinSet> parsed = new HashMap<>();
    private long subscriptions;
    private boolean hasNews;
    private volatile boolean closed;

    Sockets(Path directory, Runnable wakeup) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.wakeup = wakeup;
        Files.write(directory.resolve(Integer.toString(bind())), new byte[0]);
        server.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
    }

    private int bind() throws IOException {
        for (int port = FIRST_PORT; port < FIRST_PORT + PORTS; port++) {
            try {
                server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
                return port;
            } catch (BindException taken) {
                // Another writer has it.
            }
        }
        throw new BindException("no free port among " + PORTS + " from " + FIRST_PORT);
    }

    void open(Merge merge) {
        opened.add(merge);
        selector.wakeup();
    }

    void close() {
        closed = true;
    }

    @Override
    public void run() {
        try (selector;
                server) {
            for (long tendedMs = 0; !closed; ) {
                selector.select(this::onReady, TEND_MS);
                for (Merge merge; (merge = opened.poll()) != null; ) {
                    merges.put(++subscriptions, merge);
                    senders.values().forEach(wire -> subscribe(wire, subscriptions));
                }
                for (Merge merge : merges.values()) {
                    hasNews |= merge.release();
                }
                if (hasNews) {
                    hasNews = false;
                    wakeup.run();
                }
                if (System.currentTimeMillis() - tendedMs >= TEND_MS) {
                    tendedMs = System.currentTimeMillis();
                    tend();
                }
            }
            for (SelectionKey key : selector.keys()) {
                key.channel().close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void onReady(SelectionKey key) {
        try {
            if (key.attachment() instanceof Wire wire) {
                wire.receive(frame -> onFrame(wire, frame));
            } else {
                register(server.accept());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Wire register(SocketChannel channel) throws IOException {
        Wire wire = new Wire(channel);
        channel.register(selector, SelectionKey.OP_READ, wire);
        return wire;
    }

    private void onFrame(Wire wire, ByteReader in) {
        int kind = in.getByte();
        long number = in.getVarint();
        Merge merge = merges.get(number);
        if (kind == Wire.SUBSCRIBE || kind == Wire.CANCEL) {
            Backup.Subscriber from = new Backup.Subscriber(wire, number);
            requests.add(
                    kind == Wire.CANCEL ? new Request(from, null, 0) : new Request(from, lane(in), in.getVarint()));
            hasNews = true;
        } else if (merge != null && kind == Wire.RECORD) {
            merge.onRecord(Item.of(in.getSized(new Slice()), in.getSized(new Slice())));
        } else if (merge != null) {
            LaneId feed = lane(in);
            long timeMs = in.getVarint();
            String bins = new String(in.getSized(new Slice()).toArray(), UTF_8);
            merge.onFrontier(feed, parsed.computeIfAbsent(bins, BinSet::parse), timeMs);
        }
    }

    private static LaneId lane(ByteReader in) {
        return new LaneId((int) in.getVarint(), (int) in.getVarint());
    }

    private void subscribe(Wire wire, long number) {
        Merge merge = merges.get(number);
        wire.send(Wire.SUBSCRIBE, number, out -> {
            out.putVarint(merge.lane.stage());
            out.putVarint(merge.lane.index());
            out.putVarint(merge.releasedMs());
        });
        wire.flush();
    }

    /// Cancels closed readers, and connects to writers that are new.
    private void tend() throws IOException {
        senders.values().removeIf(wire -> !wire.channel.isOpen());
        merges.entrySet().removeIf(each -> {
            boolean isClosed = each.getValue().isClosed();
            if (isClosed) {
                senders.values().forEach(wire -> wire.send(Wire.CANCEL, each.getKey(), _ -> {}));
            }
            return isClosed;
        });
        senders.values().stream().filter(Wire::hasUnwritten).forEach(Wire::flush);
        for (String port : requireNonNull(directory.toFile().list())) {
            if (!merges.isEmpty() && !senders.containsKey(port)) {
                connect(port);
            }
        }
    }

    private void connect(String port) throws IOException {
        try {
            Wire wire = register(SocketChannel.open(
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(port))));
            senders.put(port, wire);
            merges.keySet().forEach(number -> subscribe(wire, number));
        } catch (ConnectException gone) {
            // That writer has ended. Another may take its port.
        }
    }
}
