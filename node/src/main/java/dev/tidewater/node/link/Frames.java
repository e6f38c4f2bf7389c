package dev.tidewater.node.link;

import dev.tidewater.core.model.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// One end of a connection. A frame is a four-byte length and that much JSON, or one of the [FrontierFrames].
///
/// An empty frame only shows that the sender is there, and an end that hears nothing closes. Left to TCP, a connection
/// that a partition broke would stay silent for minutes after the network is back.
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection, and messages may be lost.
abstract class Frames extends SimpleChannelInboundHandler<ByteBuf> {
    private static final Logger LOG = LoggerFactory.getLogger(Frames.class);
    private static final int MAX_BYTES = 16 << 20;
    private static final long PING_MS = 1_000;
    private static final long SILENCE_MS = 4_000;
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(128 << 10, 256 << 10);

    private boolean answered;

    static EventLoopGroup thread() {
        return new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("link", true), NioIoHandler.newFactory());
    }

    static byte[] encode(Object message) {
        return of(Json.write(message));
    }

    static byte[] of(byte[] content) {
        return ByteBuffer.allocate(Integer.BYTES + content.length)
                .putInt(content.length)
                .put(content)
                .array();
    }

    /// Drops the frame if there is no connection, or too much is unsent.
    static void send(@Nullable Channel channel, byte[] frame) {
        if (channel != null && channel.isWritable()) {
            channel.writeAndFlush(Unpooled.wrappedBuffer(frame), channel.voidPromise());
        }
    }

    final void attachTo(Channel channel) {
        channel.config().setWriteBufferWaterMark(UNSENT_BYTES);
        channel.pipeline()
                .addLast(new Decoder(), new IdleStateHandler(SILENCE_MS, PING_MS, 0, TimeUnit.MILLISECONDS), this);
    }

    /// It may be a ping, and then is empty.
    abstract void onFirstFrame(Channel channel, byte[] json);

    /// The connection is closed next.
    void onFailure(Throwable cause) {}

    abstract void onFrame(Channel channel, byte[] json);

    /// Whether the other end is known. Until it is, it may send one small frame and no pings.
    abstract boolean isTrusted();

    /// Whether any frame has come, a ping included.
    final boolean wasAnswered() {
        return answered;
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
        if (!answered) {
            answered = true;
            onFirstFrame(context.channel(), ByteBufUtil.getBytes(frame));
        } else if (context.channel().isActive() && frame.isReadable()) {
            onFrame(context.channel(), ByteBufUtil.getBytes(frame));
        }
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.WRITER_IDLE) {
                send(context.channel(), new byte[Integer.BYTES]);
            } else {
                context.close();
            }
        }
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // A parser's message quotes its input, which may be a token.
        String what = isTrusted() ? cause.toString() : cause.getClass().getSimpleName();
        LOG.info("Closing the link with {}: {}", context.channel().remoteAddress(), what);
        onFailure(cause);
        context.close();
    }

    private final class Decoder extends LengthFieldBasedFrameDecoder {
        Decoder() {
            super(MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
        }

        @Override
        protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
            if (!isTrusted() && in.isReadable(Integer.BYTES) && in.getUnsignedInt(in.readerIndex()) > Hello.MAX_BYTES) {
                in.skipBytes(in.readableBytes());
                context.close();
                return null;
            }
            return super.decode(context, in);
        }
    }
}
