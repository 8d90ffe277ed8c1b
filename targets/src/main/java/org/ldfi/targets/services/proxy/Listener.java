package org.ldfi.targets.services.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A listening socket that can be closed, so that the kernel refuses connections, and opened again on its port.
 *
 * <p>A socket outlives its closing: until the selector's next cycle, and for as long as a child process that is being
 * started holds a copy of its descriptor. So closing is confirmed by a refused connection, and the first bind is repeated.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a socket has no failure to handle.
final class Listener {
    private static final long RETRY_INTERVAL_MS = 2;
    private static final int MAX_RETRY_COUNT = 1000;

    private final EventLoop eventLoop;
    private final Consumer<Channel> acceptor;

    /**
     * A socket that is bound and does not listen. It keeps outgoing connections from taking the port while the listener
     * is closed. Only Linux lets it share the port with the listener.
     */
    private final @Nullable Socket reservation;

    private InetSocketAddress address;
    private @Nullable Channel channel;

    private Listener(EventLoop eventLoop, InetSocketAddress address, Consumer<Channel> acceptor) {
        this.eventLoop = eventLoop;
        this.address = address;
        this.acceptor = acceptor;
        this.reservation = System.getProperty("os.name").equals("Linux") ? new Socket() : null;
    }

    /** Returns an open listener. Port 0 selects a free port. */
    static Listener start(EventLoop eventLoop, InetSocketAddress address, Consumer<Channel> acceptor)
            throws IOException {
        for (int retryCount = 0; ; retryCount++) {
            Listener listener = new Listener(eventLoop, address, acceptor);
            try {
                listener.reservePort();
                listener.open();
                return listener;
            } catch (IOException e) {
                listener.releasePort();
                if (!(e instanceof BindException) || retryCount == MAX_RETRY_COUNT) {
                    throw e;
                }
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_INTERVAL_MS));
            }
        }
    }

    InetSocketAddress getAddress() {
        return address;
    }

    /** Opens the listener if it is closed. */
    void open() throws IOException {
        if (channel != null) {
            return;
        }
        ServerSocketChannel javaChannel = ServerSocketChannel.open();
        try {
            javaChannel.bind(address, NetUtil.SOMAXCONN);
            address = (InetSocketAddress) javaChannel.getLocalAddress();
        } catch (IOException e) {
            javaChannel.close();
            throw e;
        }
        ChannelFactory<NioServerSocketChannel> factory = () -> new NioServerSocketChannel(javaChannel);
        channel = new ServerBootstrap()
                .group(eventLoop)
                .channelFactory(factory)
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(Channels.createInitializer(acceptor))
                .register()
                .channel();
    }

    /** Closes the listener if it is open, and returns whether the kernel then refuses in time. Runs on the event loop. */
    CompletableFuture<Boolean> close() {
        if (channel == null) {
            return CompletableFuture.completedFuture(true);
        }
        stopAccepting();
        CompletableFuture<Boolean> isRefusing = new CompletableFuture<>();
        awaitRefusal(isRefusing, 0);
        return isRefusing;
    }

    /** Closes the listener if it is open, and does not wait for the kernel. Runs on the event loop. */
    void stopAccepting() {
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }

    void releasePort() {
        try {
            if (reservation != null) {
                reservation.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void reservePort() throws IOException {
        if (reservation != null) {
            reservation.setReuseAddress(true);
            reservation.bind(address);
            address = (InetSocketAddress) reservation.getLocalSocketAddress();
        }
    }

    private void awaitRefusal(CompletableFuture<Boolean> isRefusing, int retryCount) {
        Runnable probe = () -> {
            ChannelFuture connection = new Bootstrap()
                    .group(eventLoop)
                    .channel(NioSocketChannel.class)
                    .handler(new PendingBytes())
                    .connect(address);
            connection.addListener(result -> {
                connection.channel().close();
                boolean isRefused = result.cause() instanceof ConnectException;
                if (isRefused || retryCount == MAX_RETRY_COUNT) {
                    isRefusing.complete(isRefused);
                } else {
                    awaitRefusal(isRefusing, retryCount + 1);
                }
            });
        };
        eventLoop.schedule(probe, RETRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
}
