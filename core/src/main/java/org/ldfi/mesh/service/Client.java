package org.ldfi.mesh.service;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;

/**
 * The client of one run, whose span is the root. Its result is {@code pass} or the first of {@code export NAME},
 * {@code report NAME}, {@code entry RESULT} and {@code counter NAME} that applies. After a failed request, the
 * counters need not reach their minima, but must keep their {@linkplain ExceededMaximum maxima}.
 */
public final class Client {
    private static final int ENTRY = 0;
    private static final int TELEMETRY = 1;

    private final ServiceHost host;
    private final ClientPlan plan;
    private final Activity root;
    private Result entryResult = Result.TIMEOUT;
    private long endMs;

    /**
     * What the client reports.
     *
     * @param failureReason null for a pass
     * @param lostServices the indexes of the services whose export failed
     */
    public record Report(@Nullable String failureReason, boolean isOutcomeLost, BitSet lostServices) {}

    private Client(ServiceHost host) {
        this.host = host;
        plan = host.getMesh().getClientPlan();
        Scope clientScope = new Scope(
                host,
                CompiledMesh.CLIENT,
                RequestMessage.NO_ATTEMPT,
                host.getMesh().getClientCallSites(),
                null,
                CrashPoints.NONE);
        root = new Activity(Plan.Header.of("run"), new RemoteParent(clientScope, Span.NO_PARENT), 0, 0) {
            @Override
            public void acceptChildResult(int index, Result result) {
                endMs = network.getTimeMs();
                if (index == ENTRY) {
                    entryResult = result;
                    TelemetryPlan telemetry = plan.telemetry();
                    if (telemetry != null) {
                        startChild(telemetry, TELEMETRY);
                    }
                }
            }
        };
    }

    /** Starts the entry step. {@code host} must receive the responses to the client's requests. */
    public static Client start(ServiceHost host) {
        Client client = new Client(host);
        client.root.startChild(client.plan.entry(), ENTRY);
        return client;
    }

    /**
     * Ends the root span, after all work of the run has ended.
     *
     * @param finalCounters the final value for each counter index, or null to check no counter
     */
    public Report finishRun(@Nullable IntUnaryOperator finalCounters) {
        BitSet failedSteps = host.getFailedTelemetrySteps();
        List<Mesh.Export> exports = host.getMesh().getMesh().telemetry().exports();
        BitSet lostServices = new BitSet();
        for (int index = 0; index < exports.size(); index++) {
            if (failedSteps.get(index)) {
                exports.get(index)
                        .services()
                        .forEach(name -> lostServices.set(host.getMesh().getServiceIndex(name)));
            }
        }
        return new Report(recordRoot(failedSteps, finalCounters), failedSteps.get(exports.size()), lostServices);
    }

    /** Records the final counter tests and the root, and returns the reason for a failure. */
    private @Nullable String recordRoot(BitSet failedSteps, @Nullable IntUnaryOperator finalCounters) {
        TelemetryPlan telemetry = plan.telemetry();
        if (telemetry != null && !failedSteps.isEmpty()) {
            String label = telemetry.getResultLabel(failedSteps);
            root.recordSpan(endMs, label);
            return label + " failed";
        }
        boolean hasEntryFailed =
                !host.getMesh().getMesh().expectation().results().contains(entryResult);
        String result = hasEntryFailed ? Results.ENTRY_PREFIX + entryResult.getLabel() : Results.PASS;
        String reason = hasEntryFailed ? "entry result is " + entryResult.getLabel() : null;
        List<String> lowCounters = new ArrayList<>(0);
        List<String> highCounters = new ArrayList<>(0);
        for (int index = 0; finalCounters != null && index < plan.checks().size(); index++) {
            ClientPlan.CounterCheck check = plan.checks().get(index);
            SpanKind.CounterTest kind = check.test().kind();
            if ((hasEntryFailed && check.isMinimum()) || result.equals(ExceededMaximum.COUNTER_PREFIX + kind.key())) {
                continue;
            }
            int value = finalCounters.applyAsInt(check.test().counter().index());
            if (root.testCounter(check.spanName(), check.test(), value, endMs) != check.isMinimum()) {
                if (reason == null) {
                    result = ExceededMaximum.COUNTER_PREFIX + kind.key();
                } else {
                    (check.isMinimum() ? lowCounters : highCounters).add(kind.key());
                }
                reason = (reason == null ? "" : reason + ", and ") + "counter " + kind.key() + " is " + value
                        + ", expected "
                        + (check.isMinimum() ? "at least " + kind.atLeast() : "at most " + (kind.atLeast() - 1));
            }
        }
        root.recordSpan(endMs, ExceededMaximum.appendCounters(result, lowCounters, highCounters));
        return reason;
    }
}
