package org.ldfi.mesh.service;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Result;
import org.ldfi.model.SpanKind;

/** The caller's side of one attempt, which ends with the response or at the timeout. */
final class Attempt extends Activity {
    /** An endpoint of a mesh behaves alike for every caller. */
    private static final String EMPTY_PAYLOAD = "";

    private final RequestMessage request;
    private final SpanKind.Rpc kind;
    private Clock.@Nullable Timer timeout;

    Attempt(Plan.Header header, Parent parent, int stage, int attemptIndex, CallSite site, int replica) {
        super(header, parent, stage, attemptIndex);
        request = new RequestMessage(spanId, scope.attemptId(), site, attemptIndex + 1, replica);
        kind = new SpanKind.Rpc(
                request.getInstanceName(),
                site.getCall().getAction().timeoutMs(),
                scope.host().getMesh().getNetworkLatencyMs(),
                site.getCallPath(),
                site.getEndpointName(),
                site.getService().destinations().get(replica),
                EMPTY_PAYLOAD);
    }

    void sendRequest() {

        scope.host().registerAttempt(this, request);
        timeout = schedule(kind.timeoutMs(), () -> finish(Result.TIMEOUT));
        network.sendRequest(request);
    }

    @Override
    SpanKind getKind() {
        return kind;
    }

    @Override
    public void acceptChildResult(int childIndex, Result result) {
        if (scope.isAlive()) {
            Objects.requireNonNull(timeout).cancel();
            finish(result);
        }
    }
}
