package dev.tidewater.node.worker;

import dev.tidewater.core.calls.Attempts;
import dev.tidewater.internal.graph.CallMessage.Request;
import dev.tidewater.internal.graph.Callee;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs each attempt at a call on a virtual thread, and keeps a client for each version of the job that is in use. One
/// thread drives it.
final class ClientThreads implements Attempts {
    private static final Logger LOG = LoggerFactory.getLogger(ClientThreads.class);
    private static final Duration UNUSED = Duration.ofMinutes(1);

    private static final class Client {
        final Callee.Session session;
        int running;
        long usedNs;

        Client(Callee callee) {
            session = callee.newSession();
        }
    }

    private final String name;
    private final IdentityHashMap<Callee, Client> clients = new IdentityHashMap<>();
    private final Queue<Runnable> ended = new ConcurrentLinkedQueue<>();
    private volatile Runnable wakeup = () -> {};

    ClientThreads(String name) {
        this.name = name;
    }

    /// Has it wake its driver in this way, whenever an attempt has ended.
    void setWakeup(Runnable given) {
        wakeup = given;
    }

    @Override
    public Runnable start(Callee callee, Request request, int number, Consumer<Callee.Result> onEnd) {
        Client client = clients.computeIfAbsent(callee, Client::new);
        client.running++;
        Thread thread = Thread.ofVirtual().name("call-" + name).start(() -> {
            Callee.Result result = client.session.attempt(request, number);
            ended.add(() -> {
                client.running--;
                client.usedNs = System.nanoTime();
                onEnd.accept(result);
            });
            wakeup.run();
        });
        return thread::interrupt;
    }

    /// Reports the attempts that have ended, and closes the clients that are not used any more.
    void doWork() {
        for (Runnable report; (report = ended.poll()) != null; ) {
            report.run();
        }
        clients.values().removeIf(client -> {
            boolean isUnused = client.running == 0 && System.nanoTime() - client.usedNs > UNUSED.toNanos();
            if (isUnused) {
                Thread.ofVirtual()
                        .name("close-" + name)
                        .uncaughtExceptionHandler((_, e) -> LOG.warn("The client of {} has not closed", name, e))
                        .start(client.session::close);
            }
            return isUnused;
        });
    }
}
