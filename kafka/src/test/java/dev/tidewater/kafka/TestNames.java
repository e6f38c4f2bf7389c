package dev.tidewater.kafka;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Answers for three names in this module's tests, and leaves all others to the system.
public final class TestNames extends InetAddressResolverProvider {
    /// Nothing listens at its first address.
    static final String DOUBLE = "double.test";

    static final String UNKNOWN = "unknown.test";
    /// Its lookup completes [#ASKER] with the thread that asked.
    static final String WATCHED = "watched.test";

    static final CompletableFuture<Thread> ASKER = new CompletableFuture<>();

    @Override
    public InetAddressResolver get(Configuration configuration) {
        InetAddressResolver system = configuration.builtinResolver();
        return new InetAddressResolver() {
            @Override
            public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) throws UnknownHostException {
                return switch (host) {
                    case DOUBLE -> Stream.of(loopback(host, 2), loopback(host, 1));
                    case UNKNOWN -> throw new UnknownHostException(host);
                    case WATCHED -> {
                        ASKER.complete(Thread.currentThread());
                        yield Stream.of(loopback(host, 1));
                    }
                    default -> system.lookupByName(host, policy);
                };
            }

            @Override
            public String lookupByAddress(byte[] address) throws UnknownHostException {
                return system.lookupByAddress(address);
            }
        };
    }

    private static InetAddress loopback(String host, int last) throws UnknownHostException {
        return InetAddress.getByAddress(host, new byte[] {127, 0, 0, (byte) last});
    }

    @Override
    public String name() {
        return "test names";
    }
}
