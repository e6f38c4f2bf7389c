package dev.tidewater.api;

import dev.tidewater.internal.graph.CallMessage.Ending;
import dev.tidewater.internal.graph.CallMessage.Request;
import dev.tidewater.internal.graph.Callee;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.JobEnvironment;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/// Runs a [Service]'s client, and turns whatever that does into a result that can be logged.
final class ClientSession<V, R> implements Callee.Session {
    private static final int MOST_REASON_CHARS = 1_000;

    /// Leaves room for the rest of the message.
    private static final int MOST_BYTES = Graph.MAX_RECORD_BYTES - (64 << 10);

    private final Service<V, R> service;
    private final Codec<V> values;
    private final Codec<R> answers;
    private final ClassLoader loader;
    private final Lock opening = new ReentrantLock();
    private volatile Service.@Nullable Client<V, R> client;

    ClientSession(Service<V, R> service, Codec<V> values, Codec<R> answers, ClassLoader loader) {
        this.service = service;
        this.values = values;
        this.answers = answers;
        this.loader = loader;
    }

    @Override
    public Callee.Result attempt(Request request, int number) {
        return JobEnvironment.callWith(loader, () -> {
            V value;
            try {
                value = Codecs.decode(values, request.value());
            } catch (Throwable _) {
                return new Callee.Unreadable();
            }
            try {
                return stored(
                        request,
                        number,
                        client().call(value, request.ticket().id().toString()));
            } catch (Throwable thrown) {
                Throwable cause = unwrapped(thrown);
                return failed(request, number, textOf(cause), !isWorthRetrying(cause));
            }
        });
    }

    private Service.Client<V, R> client() throws Exception {
        Service.Client<V, R> open = client;
        if (open != null) {
            return open;
        }
        opening.lockInterruptibly();
        try {
            open = client;
            open = open == null ? service.opener.call() : open;
            client = open;
            return open;
        } finally {
            opening.unlock();
        }
    }

    /// An answer that the stage could not read would leave its call open.
    private Callee.Result stored(Request request, int number, @Nullable R answer) {
        if (answer == null) {
            return failed(request, number, "the client returned null", true);
        }
        try {
            byte[] bytes = Codecs.encode(answers, answer);
            if (bytes.length + 2L * request.ticket().key().length > MOST_BYTES) {
                return failed(request, number, "the answer is too large, with %d bytes".formatted(bytes.length), true);
            }
            var _ = Codecs.decode(answers, bytes);
            return new Callee.Ended(new Ending(request.ticket(), Ending.Kind.ANSWERED, number, bytes), true);
        } catch (Throwable thrown) {
            return failed(request, number, "the answer cannot be stored: " + textOf(thrown), true);
        }
    }

    private static Callee.Result failed(Request request, int number, String reason, boolean isFinal) {
        String brief = reason.substring(0, Math.min(reason.length(), MOST_REASON_CHARS));
        return new Callee.Ended(Ending.failed(request.ticket(), number, brief), isFinal);
    }

    /// A client that waits for a future gets that one's failure in a wrapper.
    private static Throwable unwrapped(Throwable thrown) {
        boolean isWrapper = thrown instanceof ExecutionException || thrown instanceof CompletionException;
        return isWrapper ? Objects.requireNonNullElse(thrown.getCause(), thrown) : thrown;
    }

    private boolean isWorthRetrying(Throwable cause) {
        try {
            return service.isWorthRetrying.test(cause);
        } catch (Throwable _) {
            return false;
        }
    }

    private static String textOf(Throwable thrown) {
        try {
            return thrown.toString().strip();
        } catch (Throwable _) {
            return thrown.getClass().getName();
        }
    }

    @Override
    public void close() {
        Service.Client<V, R> open = client;
        if (open != null) {
            var _ = JobEnvironment.callWith(loader, () -> {
                try {
                    open.close();
                    return open;
                } catch (Exception e) {
                    throw new IllegalStateException("a service's client could not be closed", e);
                }
            });
        }
    }
}
