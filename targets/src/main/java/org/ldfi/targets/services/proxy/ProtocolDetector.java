package org.ldfi.targets.services.proxy;

import io.netty.channel.Channel;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells the protocol of a pair of connections from their first bytes, and installs the handlers that relay it. */
final class ProtocolDetector {
    private static final String HTTP2_PREFACE_START = "PRI ";

    /** An HTTP/2 server may send its SETTINGS frame first: a length under 65,536, and the type 4. */
    private static final Pattern HTTP2_SETTINGS_START = Pattern.compile("\0..\4", Pattern.DOTALL);

    private static final Pattern HTTP1_REQUEST_START = Pattern.compile("[\r\n]*[A-Z]*[ A-Z-][!-~ ]*");
    private static final char TLS_HANDSHAKE = 0x16;

    private final InstanceProxy instance;
    private final Channel caller;
    private final Channel upstream;

    /** Both pipelines must end with a {@link PendingBytes}. */
    ProtocolDetector(InstanceProxy instance, Channel caller, Channel upstream) {
        this.instance = instance;
        this.caller = caller;
        this.upstream = upstream;
    }

    void startDetection() {
        if (instance.route.protocol() == Protocol.TCP) {
            installHandlers(() -> Tunnel.connectChannels(caller, upstream, new ByteStreamFaults(instance, caller)));
        } else {
            watchChannel(caller, upstream, this::handleCallerSample);
            watchChannel(upstream, caller, this::handleUpstreamSample);
        }
        caller.config().setAutoRead(true);
    }

    private static void watchChannel(Channel channel, Channel peer, Consumer<String> listener) {
        PendingBytes buffer = channel.pipeline().get(PendingBytes.class);
        if (buffer != null) {
            buffer.watchBytes(peer, listener);
        }
    }

    private void handleCallerSample(String sample) {
        String name = instance.route.instance();
        if (sample.equals(HTTP2_PREFACE_START)) {
            installHandlers(() -> Http2Bridge.connectChannels(instance, caller, upstream));
        } else if (HTTP1_REQUEST_START.matcher(sample).matches()) {
            installHandlers(() -> HttpRelay.connectHttp1(instance, caller, upstream));
        } else {
            boolean isTls = sample.charAt(0) == TLS_HANDSHAKE;
            instance.registry.recordProblem(
                    isTls ? ProxyProblem.ofUnexpectedTls(name) : ProxyProblem.ofUnknownProtocol(name));
            // The problem is disregarded if the service also speaks HTTP on this port.
            installHandlers(() -> Tunnel.connectChannels(caller, upstream, new ByteStreamFaults(instance, caller)));
        }
    }

    /** An HTTP/1.1 server speaks first only to close an idle connection with status 408. */
    private void handleUpstreamSample(String sample) {
        if (!HTTP2_SETTINGS_START.matcher(sample).matches()) {
            if (!sample.equals("HTTP")) {
                instance.registry.recordProblem(ProxyProblem.ofUnknownProtocol(instance.route.instance()));
            }
            installTunnel();
        }
    }

    private void installTunnel() {
        installHandlers(() -> Tunnel.connectChannels(caller, upstream, Tunnel.Filter.NONE));
    }

    private void installHandlers(Runnable installer) {
        List<PendingBytes> buffers = Stream.of(upstream, caller)
                .map(channel -> channel.pipeline().get(PendingBytes.class))
                .filter(Objects::nonNull)
                .toList();
        buffers.forEach(PendingBytes::removeListener);
        if (!caller.isActive() || !upstream.isActive()) {
            Channels.closeAbruptly(caller);
            Channels.closeAbruptly(upstream);
            return;
        }
        installer.run();
        upstream.pipeline().remove(PendingBytes.class);
        caller.pipeline().remove(PendingBytes.class);
    }
}
