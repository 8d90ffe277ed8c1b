package org.ldfi.benchmarks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.services.proxy.CallNaming;
import org.ldfi.targets.services.proxy.Protocol;
import org.ldfi.targets.services.proxy.ProxyServer;
import org.ldfi.targets.services.proxy.Route;
import org.ldfi.targets.services.proxy.Run;
import org.ldfi.targets.services.proxy.RunPlan;
import org.ldfi.targets.services.proxy.RunRegistry;
import org.ldfi.targets.services.proxy.TrafficProfile;
import org.ldfi.targets.time.SystemTime;

/** Measures the latency that the HTTP proxy adds, against direct calls to the same loopback server, alternately. */
public final class ProxyBenchmark {
    private static final int REPETITION_COUNT = 4;
    private static final int REQUEST_COUNT = 2000;
    private static final int LARGE_BODY_MEBIBYTES = 1024;
    private static final byte[] SMALL_RESPONSE = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok".getBytes(US_ASCII);

    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final MethodDescriptor<Empty, Empty> GRPC_METHOD = MethodDescriptor.newBuilder(
                    ProtoUtils.marshaller(Empty.getDefaultInstance()),
                    ProtoUtils.marshaller(Empty.getDefaultInstance()))
            .setFullMethodName("Echo/Get")
            .setType(MethodDescriptor.MethodType.UNARY)
            .build();

    private interface TimedCall {
        void send(Map<String, String> traceHeaders) throws IOException;
    }

    private static final class FixedNaming implements CallNaming {
        private final TrafficProfile traffic = new TrafficProfile(callName -> {});

        @Override
        public TrafficProfile getTraffic() {
            return traffic;
        }

        @Override
        public boolean isEntry() {
            return true;
        }

        @Override
        public boolean isIgnored(String target) {
            return false;
        }

        @Override
        public boolean isNamedByBody(String method, String target) {
            return false;
        }

        @Override
        public String formatCallName(String method, String target, byte[] body) {
            return "call";
        }
    }

    private ProxyBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        RunRegistry registry = new RunRegistry(SystemTime.INSTANCE);
        ExecutorService executor = Executors.newCachedThreadPool();
        Server grpcServer = startGrpcServer();
        try (ServerSocket server = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
                ProxyServer proxies = new ProxyServer(registry)) {
            executor.execute(() -> acceptConnections(server, executor));
            InetSocketAddress direct = (InetSocketAddress) server.getLocalSocketAddress();
            InetSocketAddress grpcDirect =
                    new InetSocketAddress(InetAddress.getLoopbackAddress(), grpcServer.getPort());
            InetSocketAddress httpProxy = startProxy(proxies, "http.0", direct, Protocol.HTTP);
            InetSocketAddress tcpProxy = startProxy(proxies, "tcp.0", direct, Protocol.TCP);
            InetSocketAddress grpcProxy = startProxy(proxies, "grpc.0", grpcDirect, Protocol.HTTP);
            for (int repetition = 1; repetition <= REPETITION_COUNT; repetition++) {
                System.out.println("repetition " + repetition + (repetition == 1 ? " (cold JVM)" : ""));
                printLatency("kept-alive connection, direct", timeKeptAlive(direct, registry));
                printLatency("kept-alive connection, HTTP proxy", timeKeptAlive(httpProxy, registry));
                printLatency("kept-alive connection, TCP proxy", timeKeptAlive(tcpProxy, registry));
                printLatency("new connection, direct", timeNewConnections(direct, registry));
                printLatency("new connection, HTTP proxy", timeNewConnections(httpProxy, registry));
                printLatency("gRPC, direct", timeGrpc(grpcDirect, registry));
                printLatency("gRPC, HTTP proxy", timeGrpc(grpcProxy, registry));
                System.out.printf(
                        "  1 GiB response: direct %.0f MiB/s, through the proxy %.0f MiB/s%n",
                        measureThroughput(direct), measureThroughput(httpProxy));
            }
        } finally {
            executor.shutdownNow();
            grpcServer.shutdownNow();
        }
    }

    private static InetSocketAddress startProxy(
            ProxyServer proxies, String instance, InetSocketAddress upstream, Protocol protocol) throws IOException {
        return proxies.startProxy(ANY_PORT, new Route(new FixedNaming(), instance, upstream, protocol, null));
    }

    /** Times {@code call} as the request of a new run, so that the proxy records it and rewrites its trace headers. */
    private static long[] timeCalls(RunRegistry registry, TimedCall call) throws IOException {
        long[] latenciesNs = new long[REQUEST_COUNT];
        for (int index = 0; index < REQUEST_COUNT; index++) {
            Run run = registry.beginRun(new RunPlan(FaultSet.EMPTY, true));
            Map<String, String> headers = run.beginStep();
            long startNs = System.nanoTime();
            call.send(headers);
            latenciesNs[index] = System.nanoTime() - startNs;
            registry.removeRun(run);
        }
        return latenciesNs;
    }

    private static long[] timeKeptAlive(InetSocketAddress address, RunRegistry registry) throws IOException {
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            return timeCalls(registry, headers -> sendRequest(socket, headers));
        }
    }

    private static long[] timeNewConnections(InetSocketAddress address, RunRegistry registry) throws IOException {
        return timeCalls(registry, headers -> {
            try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
                sendRequest(socket, headers);
            }
        });
    }

    private static long[] timeGrpc(InetSocketAddress address, RunRegistry registry) throws IOException {
        ManagedChannel channel = NettyChannelBuilder.forAddress(address)
                .usePlaintext()
                .directExecutor()
                .build();
        try {
            return timeCalls(registry, headers -> {
                Metadata metadata = new Metadata();
                headers.forEach(
                        (name, value) -> metadata.put(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER), value));
                ClientCalls.blockingUnaryCall(
                        ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(metadata)),
                        GRPC_METHOD,
                        CallOptions.DEFAULT,
                        Empty.getDefaultInstance());
            });
        } finally {
            channel.shutdownNow();
        }
    }

    private static Server startGrpcServer() throws IOException {
        return NettyServerBuilder.forAddress(ANY_PORT)
                .directExecutor()
                .addService(ServerServiceDefinition.builder("Echo")
                        .addMethod(GRPC_METHOD, ServerCalls.asyncUnaryCall((request, responses) -> {
                            responses.onNext(request);
                            responses.onCompleted();
                        }))
                        .build())
                .build()
                .start();
    }

    private static void sendRequest(Socket socket, Map<String, String> headers) throws IOException {
        StringBuilder request = new StringBuilder("GET /small HTTP/1.1\r\nHost: a\r\n");
        headers.forEach((name, value) -> request.append(name + ": " + value + "\r\n"));
        socket.getOutputStream().write((request + "\r\n").getBytes(US_ASCII));
        byte[] buffer = new byte[256];
        String response = "";
        while (!response.endsWith("\r\n\r\nok")) {
            int byteCount = socket.getInputStream().read(buffer);
            if (byteCount < 0) {
                throw new IOException("the response ended early: " + response);
            }
            response += new String(buffer, 0, byteCount, US_ASCII);
        }
    }

    private static double measureThroughput(InetSocketAddress address) throws IOException {
        long startNs = System.nanoTime();
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write("GET /large HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(US_ASCII));
            long byteCount = socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            if (byteCount >> 20 != LARGE_BODY_MEBIBYTES) {
                throw new IOException("the response has " + byteCount + " bytes");
            }
        }
        return LARGE_BODY_MEBIBYTES / ((System.nanoTime() - startNs) / 1e9);
    }

    private static void printLatency(String label, long[] latenciesNs) {
        Arrays.sort(latenciesNs);
        System.out.printf(
                "  %-38s median %.3f ms, p99 %.3f ms%n",
                label, latenciesNs[REQUEST_COUNT / 2] / 1e6, latenciesNs[REQUEST_COUNT * 99 / 100] / 1e6);
    }

    private static void acceptConnections(ServerSocket server, ExecutorService executor) {
        try {
            while (true) {
                Socket socket = server.accept();
                executor.execute(() -> serveConnection(socket));
            }
        } catch (IOException e) {
            if (!server.isClosed()) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private static void serveConnection(Socket socket) {
        try (socket) {
            BufferedReader input = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
            OutputStream output = socket.getOutputStream();
            boolean isLarge = false;
            for (String line = input.readLine(); line != null; line = input.readLine()) {
                isLarge |= line.startsWith("GET /large");
                if (line.isEmpty() && isLarge) {
                    output.write("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n".getBytes(US_ASCII));
                    byte[] block = new byte[1 << 20];
                    for (int index = 0; index < LARGE_BODY_MEBIBYTES; index++) {
                        output.write(block);
                    }
                    return;
                } else if (line.isEmpty()) {
                    output.write(SMALL_RESPONSE);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
