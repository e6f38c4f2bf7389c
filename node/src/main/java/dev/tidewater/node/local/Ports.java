package dev.tidewater.node.local;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/// Where a local cluster listens, all within the first hundred ports from its base.
public record Ports(int base) {
    static final String HOST = "127.0.0.1";
    static final int MOST_COORDINATORS = 9;
    static final int MOST_BROKERS = 9;

    private static final int SPAN = 100;
    /// Kept so that they are not collected, and with that closed.
    private static final List<ServerSocket> RESERVATIONS = new CopyOnWriteArrayList<>();

    /// A base whose ports are free now. It is below the range that outgoing connections take theirs from. This
    /// process keeps the last port, so that no other chooses the same base while the nodes are not running.
    public static Ports free() {
        return ThreadLocalRandom.current()
                .ints(1_000, 200, 320)
                .mapToObj(block -> new Ports(block * SPAN))
                .filter(ports ->
                        IntStream.range(ports.base, ports.base + SPAN - 1).allMatch(Ports::isFree))
                .filter(Ports::reserve)
                .findFirst()
                .orElseThrow();
    }

    private boolean reserve() {
        try {
            return RESERVATIONS.add(new ServerSocket(base + SPAN - 1, 1, InetAddress.getLoopbackAddress()));
        } catch (IOException taken) {
            return false;
        }
    }

    static boolean isFree(int port) {
        try {
            new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    static boolean accepts(int port) {
        try {
            new Socket(InetAddress.getLoopbackAddress(), port).close();
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    int sharedApi() {
        return base;
    }

    int api(int coordinator) {
        return base + 1 + coordinator;
    }

    int broker(int broker) {
        return base + 10 + broker;
    }

    int controller(int broker) {
        return base + 20 + broker;
    }

    int link(int coordinator) {
        return base + 30 + coordinator;
    }
}
