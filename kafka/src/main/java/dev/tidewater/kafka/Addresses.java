package dev.tidewater.kafka;

import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/// The addresses that a broker's name stands for. Connections keep to one of them until it fails.
final class Addresses {
    /// A name server can take seconds to answer, and a log's thread must not wait for it.
    private static final Executor LOOKUPS = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("kafka-lookup-", 0).factory());

    /// One connection's choice.
    record Choice(int turn, CompletableFuture<InetSocketAddress> address) {}

    private final InetSocketAddress name;
    private final Runnable onFound;
    private int turn;

    /// @param onFound runs on any thread when a lookup has ended
    Addresses(InetSocketAddress name, Runnable onFound) {
        this.name = name;
        this.onFound = onFound;
    }

    /// Looks the name up anew, since its addresses may change.
    Choice choose() {
        int chosen = turn;
        CompletableFuture<InetSocketAddress> address = CompletableFuture.supplyAsync(() -> lookUp(chosen), LOOKUPS);
        var _ = address.whenComplete((_, _) -> onFound.run());
        return new Choice(chosen, address);
    }

    /// Moves on to the next address, once however many connections have failed at this one.
    void onUnreachable(Choice choice) {
        if (choice.turn() == turn) {
            turn++;
        }
    }

    private InetSocketAddress lookUp(int chosen) {
        try {
            InetAddress[] all = InetAddress.getAllByName(name.getHostString());
            return new InetSocketAddress(all[Math.floorMod(chosen, all.length)], name.getPort());
        } catch (UnknownHostException e) {
            throw new UncheckedIOException("its name is unknown: " + e.getMessage(), e);
        }
    }
}
