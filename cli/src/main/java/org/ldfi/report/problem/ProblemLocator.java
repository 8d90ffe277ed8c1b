package org.ldfi.report.problem;

import java.util.List;
import java.util.stream.Stream;
import org.ldfi.lineage.SpanNames;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.CallSite;
import org.ldfi.report.trace.TargetModel;

/**
 * Finds the services in which a problem's change is made.
 *
 * @param calls every call that the target can make, or none if some are unknown
 */
public record ProblemLocator(TargetModel model, List<CallSite> calls) {
    /** Returns the services for the problem of {@code finding}; none for a change in the client. */
    public List<String> listServices(ProblemGroups groups, FindingRecord finding, Diagnosis diagnosis) {
        ProblemKey key = groups.getKey(finding);
        List<String> entryService = Stream.concat(
                        Stream.ofNullable(model.entryService()), diagnosis.findEntryService().stream())
                .limit(1)
                .toList();
        List<String> services = switch (key.kind()) {
            case WRONG_COUNT ->
                selectNonEmpty(
                        List.copyOf(diagnosis.findCountingServices()), model.listCountingServices(key.subject()));
            case TOO_MANY_ATTEMPTS -> selectNonEmpty(listRetryingServices(diagnosis), listCallers(key.subject()));
            case SLOW_RESPONSE -> selectNonEmpty(listRetryingServices(diagnosis), entryService);
            case COUNTER_LIMIT, PROCESS_EXIT -> List.of(finding.cause().service());
            default ->
                key.service().isEmpty() && finding.runsOnRealServices()
                        ? key.findMessageCaller(diagnosis).map(List::of).orElse(entryService)
                        : List.of(key.service());
        };
        return services.stream().filter(service -> !service.isEmpty()).toList();
    }

    private static List<String> listRetryingServices(Diagnosis diagnosis) {
        return List.copyOf(diagnosis.findRetryingServices());
    }

    private List<String> listCallers(String service) {
        return calls.stream()
                .filter(call -> call.toService().equals(service))
                .map(call -> SpanNames.getServiceName(call.callerInstance()))
                .distinct()
                .sorted()
                .toList();
    }

    private static List<String> selectNonEmpty(List<String> preferred, List<String> fallback) {
        return preferred.isEmpty() ? fallback : preferred;
    }
}
