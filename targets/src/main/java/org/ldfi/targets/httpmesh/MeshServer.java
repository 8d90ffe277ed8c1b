package org.ldfi.targets.httpmesh;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.model.InputException;

/** Every instance of a mesh, each on a port of its own, and the client service. */
public final class MeshServer implements AutoCloseable {
    private final EventLoopGroup eventLoops =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("http-mesh", true), NioIoHandler.newFactory());
    private final MeshRuntime runtime;
    private final InetSocketAddress clientAddress;

    /**
     * Starts to listen.
     *
     * @param tick the real duration of one millisecond of the mesh
     * @throws InputException if an address is not available
     */
    public MeshServer(Mesh mesh, Duration tick, MeshAddresses addresses) {
        if (mesh.version() > 1) {
            throw new InputException("the HTTP mesh supports only a mesh of version 1");
        }
        CompiledMesh compiled = new CompiledMesh(mesh);
        runtime = new MeshRuntime(
                compiled,
                new Routes(compiled),
                new ScaledClock(eventLoops.next(), tick),
                new HttpCaller(eventLoops.next()),
                new TraceStore(compiled.getCounterCount()),
                new ConcurrentHashMap<>());
        try {
            for (Mesh.Service service : mesh.services()) {
                for (int replica = 0; replica < service.replicas(); replica++) {
                    InetSocketAddress address =
                            listen(addresses.getListenAddress(service.name(), replica), service.name());
                    runtime.callAddresses()
                            .put(
                                    service.name() + "." + replica,
                                    Objects.requireNonNullElse(
                                            addresses.findProxyAddress(service.name(), replica), address));
                }
            }
            clientAddress = listen(addresses.getListenAddress(MeshAddresses.getClientName(mesh), 0), null);
        } catch (InputException e) {
            close();
            throw e;
        }
    }

    private InetSocketAddress listen(InetSocketAddress address, @Nullable String service) {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpServerKeepAliveHandler(),
                                        new HttpObjectAggregator(WireFormat.MAX_BODY_BYTES),
                                        new InstanceHandler(runtime, service));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new InputException(
                    "cannot listen on " + NetUtil.toSocketAddressString(address) + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return (InetSocketAddress) binding.channel().localAddress();
    }

    /** Returns the URL at which a request runs the mesh's entry step. */
    public URI getRequestUri() {
        return URI.create("http://" + NetUtil.toSocketAddressString(clientAddress) + InstanceHandler.REQUEST_PATH);
    }

    /** Blocks until the server is closed. */
    public void awaitClose() throws InterruptedException {
        eventLoops.terminationFuture().await();
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
