package org.ldfi.report.trace;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.AttemptAddress;
import org.ldfi.model.Destination;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Invocation;
import org.ldfi.report.store.OptionalKey;

/**
 * One attempt, as fault ids refer to it.
 *
 * @param callerInstance empty for a call of the client
 * @param endpoint the called endpoint, if the call is from the model of a mesh; otherwise empty
 * @param required whether the call is from that model, and no step on its call path maps every failure to a success
 */
public record CallSite(
        String path,
        String callerInstance,
        String instance,

        @OptionalKey @JsonInclude(JsonInclude.Include.NON_EMPTY)
        String endpoint,

        @OptionalKey @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        boolean required) {
    public CallSite(String path, String callerInstance, String instance) {
        this(path, callerInstance, instance, "", false);
    }

    /** Returns the attempt path in the subject of a drop or a mid-run crash. */
    public static String getAttemptPath(Fault fault) {
        return fault.getLocation();
    }

    /** Returns the last segment of the path, without its attempt number. */
    public String toCallName() {
        return SpanNames.getCallName(Invocation.getAttemptName(path));
    }

    public String toService() {
        return SpanNames.getServiceName(instance);
    }

    /** Returns the subject of this attempt's fault of {@code kind}; without its parameter. It is null if there is no such fault. */
    public @Nullable String findSubject(FaultKind kind, Destination destination) {
        return kind.getSelector()
                .findSubject(new AttemptAddress(
                        path,
                        instance,
                        toService(),
                        InjectionPoints.getLink(callerInstance, instance),
                        destination.zone(),
                        destination.host()));
    }

    boolean isAffectedBy(Fault fault, Destination destination) {
        return fault.getLocation().equals(findSubject(fault.kind(), destination));
    }
}
