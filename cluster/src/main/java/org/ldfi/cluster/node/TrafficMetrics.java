package org.ldfi.cluster.node;

import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import org.ldfi.cluster.proto.WorkGrpc;

/** Counts the bytes of the messages that a coordinator sends, by their purpose. */
final class TrafficMetrics extends ServerStreamTracer.Factory {
    private final Counter logBytes;
    private final Counter otherBytes;
    private final Map<String, Counter> countersByMethod;

    TrafficMetrics(MeterRegistry registry) {
        logBytes = createCounter(registry, "log");
        otherBytes = createCounter(registry, "other");
        Counter taskBytes = createCounter(registry, "tasks");
        countersByMethod = Map.of(
                WorkGrpc.getPollMethod().getFullMethodName(), taskBytes,
                WorkGrpc.getReportMethod().getFullMethodName(), taskBytes,
                WorkGrpc.getFetchChunksMethod().getFullMethodName(), createCounter(registry, "chunks"));
    }

    /** Ratis has its own server, so the log reports what it gives to Ratis for the followers. */
    void recordLogBytes(long byteCount) {
        logBytes.increment((double) byteCount);
    }

    @Override
    public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
        Counter counter = countersByMethod.getOrDefault(fullMethodName, otherBytes);
        return new ServerStreamTracer() {
            @Override
            public void outboundWireSize(long byteCount) {
                counter.increment((double) byteCount);
            }
        };
    }

    private static Counter createCounter(MeterRegistry registry, String purpose) {
        return Counter.builder("ldfi.coordinator.sent")
                .baseUnit("bytes")
                .description("Message bytes that this coordinator has sent")
                .tag("purpose", purpose)
                .register(registry);
    }
}
