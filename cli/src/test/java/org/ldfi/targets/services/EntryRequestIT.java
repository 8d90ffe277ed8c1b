package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.DescriptorProtos.MethodDescriptorProto;
import com.google.protobuf.DescriptorProtos.ServiceDescriptorProto;
import com.google.protobuf.Int32Value;
import com.google.protobuf.Message;
import com.google.protobuf.SourceContext;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.model.Exchange;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** The client's request and the checks for readiness, against a real gRPC server. */
class EntryRequestIT {
    private static final int SERVING = 1;
    private static final int NOT_SERVING = 2;

    @TempDir
    Path directory;

    private final List<String> receivedNames = new CopyOnWriteArrayList<>();
    private final AtomicInteger healthCheckCount = new AtomicInteger();
    private Server server;

    /** {@code Files/Open} answers a name with a longer one. The server is healthy from its third health check on. */
    @BeforeEach
    void startServer() throws IOException {
        SourceContext file = SourceContext.getDefaultInstance();
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .addService(ServerServiceDefinition.builder("shop.Files")
                        .addMethod(
                                createMethod("shop.Files/Open", file),
                                ServerCalls.asyncUnaryCall((request, responses) -> {
                                    receivedNames.add(request.getFileName());
                                    if (request.getFileName().isEmpty()) {
                                        responses.onError(Status.ABORTED
                                                .withDescription("no é+")
                                                .asException());
                                    } else {
                                        responses.onNext(file.toBuilder()
                                                .setFileName(request.getFileName() + "\"")
                                                .build());
                                        responses.onCompleted();
                                    }
                                }))
                        .build())
                .addService(ServerServiceDefinition.builder("grpc.health.v1.Health")
                        .addMethod(
                                createMethod("grpc.health.v1.Health/Check", Int32Value.getDefaultInstance()),
                                ServerCalls.asyncUnaryCall((request, responses) -> {
                                    responses.onNext(Int32Value.of(
                                            healthCheckCount.incrementAndGet() < 3 ? NOT_SERVING : SERVING));
                                    responses.onCompleted();
                                }))
                        .build())
                .build()
                .start();
        FileDescriptorProto imported = SourceContext.getDescriptor().getFile().toProto();
        String type = "." + SourceContext.getDescriptor().getFullName();
        FileDescriptorProto.Builder api = FileDescriptorProto.newBuilder()
                .setName("shop.proto")
                .setPackage("shop")
                .addDependency(imported.getName())
                .addService(ServiceDescriptorProto.newBuilder()
                        .setName("Files")
                        .addMethod(MethodDescriptorProto.newBuilder()
                                .setName("Open")
                                .setInputType(type)
                                .setOutputType(type)));
        Files.write(
                directory.resolve("api.pb"),
                FileDescriptorSet.newBuilder()
                        .addFile(imported)
                        .addFile(api)
                        .build()
                        .toByteArray());
    }

    @AfterEach
    void stopServer() {
        server.shutdownNow();
    }

    @Test
    void grpcStepsPassSavedFieldsAndWholeMessagesOnceTheServerIsHealthy() throws IOException {
        sendRequest("ready: grpc}", """
                request:
                  - {CALL, body: '{"file_name": "a"}', save: {name: /fileName}}
                  - {CALL, body: '{"fileName": "${saved.name}b"}', save: {all: ''}}
                  - {CALL, body: '${saved.all}'}
                """).assertExitCode(ExitCode.OK);

        assertThat(receivedNames).startsWith("a", "a\"b", "a\"b\"");
        assertThat(healthCheckCount).hasValueGreaterThanOrEqualTo(3);
    }

    @Test
    void grpcErrorHasItsStatusAndItsCodeInTheBody() throws IOException {
        sendRequest("}", """
                request: {CALL}
                expect: {status: 409, body_contains: '{"code":"ABORTED","message":"no é+"}'}
                """).assertExitCode(ExitCode.OK);
    }

    @Test
    void grpcMessagesAreStoredAsMaskedJson() throws IOException, TargetException {
        Path services =
                writeServices("}", "request: {CALL, body: '{\"fileName\": \"a&password=example-passphrase\"}'}");

        try (TargetFactory factory = TargetSpec.HttpServices.read(services).createFactory();
                Target target = factory.openTarget()) {
            Exchange step = target.run(new Experiment(1, Request.EMPTY, FaultSet.EMPTY))
                    .notes()
                    .exchanges()
                    .get(0);

            assertThat(step.requestBody()).isEqualTo("{\"fileName\": \"a&password=***\"}");
            assertThat(step.responseBody()).startsWith("{\"fileName\":\"a&password=***");
        }
    }

    @Test
    void mistakesAreRefusedWithTheirRemedy() throws IOException {
        sendRequest("}", "request: {CALL, body: '{\"size\": 1}'}")
                .assertRefused("'body' is no google.protobuf.SourceContext", "size");
        sendRequest("}", "request: {service: files, path: /shop.Files/Opn, grpc_descriptors: api.pb}")
                .assertRefused("/shop.Files/Open");
        sendRequest("}", "request: {service: files, path: /a, grpc_descriptors: services.yaml}")
                .assertRefused("--descriptor_set_out");
        sendRequest("ready: /health}", "request: {CALL}\nstart_timeout_ms: 300")
                .assertRefused("it listens, but", "'ready: grpc'");
    }

    @Test
    void workerNeedsNoPort() throws IOException {
        String workers =
                "}\n  first: {start: sleep 600, proxy: false}\n  second: {start: sleep 600, proxy: false, ready: started}";
        String settings = "request: {CALL}\nexpect: {status: 409}\nstart_timeout_ms: 2000";

        sendRequest(workers, settings).assertExitCode(ExitCode.OK);
        sendRequest(workers.replace("started", "port"), settings)
                .assertRefused("second.0 was not ready", "make it listen");
    }

    private CommandResult sendRequest(String serviceEnd, String settings) throws IOException {
        return runLdfi("inject", "--services", writeServices(serviceEnd, settings));
    }

    private Path writeServices(String serviceEnd, String settings) throws IOException {
        String text = "version: 1\nlate_window_ms: 0\nstateless: true\nservices:\n  files: {instances: [{upstream: "
                + server.getPort() + "}], " + serviceEnd + "\n"
                + settings.replace("CALL", "service: files, path: /shop.Files/Open, grpc_descriptors: api.pb");
        return Files.writeString(directory.resolve("services.yaml"), text);
    }

    private static <T extends Message> MethodDescriptor<T, T> createMethod(String name, T prototype) {
        return MethodDescriptor.newBuilder(ProtoUtils.marshaller(prototype), ProtoUtils.marshaller(prototype))
                .setFullMethodName(name)
                .setType(MethodDescriptor.MethodType.UNARY)
                .build();
    }
}
