package dev.tidewater.node.link;

import dev.tidewater.core.model.Formats;
import dev.tidewater.node.config.Token;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/// A worker's way to its coordinators. One thread does the socket work for all of the worker's writers.
public final class LinkClient implements AutoCloseable {
    private static final int CONNECT_MS = 1_000;

    private final EventLoopGroup thread = Frames.thread();
    private final List<InetSocketAddress> coordinators;
    private final Optional<? extends SslContext> tls;
    private final Token token;
    private final String job;

    public LinkClient(
            List<InetSocketAddress> coordinators, Optional<? extends SslContext> tls, Token token, String job) {
        this.coordinators = List.copyOf(coordinators);
        this.tls = tls;
        this.token = token;
        this.job = job;
    }

    /// Starts connecting a writer. `wakeup` is called whenever a message has arrived for it.
    public WriterLink open(long writer, Runnable wakeup) {
        return new WriterLink(
                this,
                coordinators,
                () -> new Hello(Hello.VERSION, token.reveal(), job, writer, Formats.NEWEST),
                wakeup);
    }

    ChannelFuture connect(InetSocketAddress address, Frames frames) {
        return new Bootstrap()
                .group(thread)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        tls.ifPresent(context -> channel.pipeline()
                                .addLast(context.newHandler(
                                        channel.alloc(), address.getHostString(), address.getPort())));
                        frames.attachTo(channel);
                    }
                })
                .connect(address);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task checks for itself whether it is still wanted.
    void later(long delayMs, Runnable task) {
        if (!thread.isShuttingDown()) {
            thread.schedule(task, delayMs, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
