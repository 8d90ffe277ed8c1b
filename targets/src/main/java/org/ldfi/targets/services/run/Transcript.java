package org.ldfi.targets.services.run;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.MessageMasks;
import org.ldfi.targets.services.proxy.RunRecord;
import org.ldfi.targets.services.run.StepClient.Response;

/** What the client and the proxies have recorded of one request, before its check. {@code failure} is that of a response. */
record Transcript(
        String runId,
        List<Response> responses,
        @Nullable Failure failure,
        RunRecord record,
        long startTimeNanos,
        long durationNanos,
        boolean hasStall,
        int requestCount) {
    Response getLastResponse() {
        return responses.get(responses.size() - 1);
    }

    Call createEntryCall(ServicesFile file) {
        String statuses = responses().stream()
                .map(response -> Integer.toString(response.status()))
                .collect(Collectors.joining(" "));
        String bodies = responses().stream()
                .map(response -> MessageMasks.maskBody(response.body()))
                .collect(Collectors.joining("\n"));
        return new Call(
                "",
                "request",
                file.getService(file.steps().get(0).service()).formatInstanceName(0),
                null,
                statuses,
                statuses,
                0,
                durationNanos(),
                durationNanos(),
                file.steps().stream()
                        .map(step -> file.getService(step.service()).formatInstanceName(0))
                        .collect(Collectors.joining(" ")),
                bodies,
                0,
                record().getCalls().stream().map(Call::of).toList());
    }
}
