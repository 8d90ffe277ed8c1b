package org.ldfi.mesh.service;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSelector;
import org.ldfi.model.InputException;
import org.ldfi.model.NearestName;

/** Resolves the subject of a fault that a user typed, and names the first part that the mesh lacks. */
record FaultValidator(Fault fault) {
    void checkSubject(CompiledMesh mesh) {
        FaultSelector selector = mesh.getOfferedKinds().checkKind(fault.kind()).getSelector();
        List<CallSite> clientSites = mesh.getClientCallSites();
        String subject = fault.subject();
        if (selector != FaultSelector.PATH) {
            checkName(selector.name().toLowerCase(Locale.ROOT), subject, mesh.listSubjects(selector).stream());
        } else if (fault.kind() != FaultKind.CRASH_BEFORE) {
            findCallSite(subject, clientSites);
        } else {
            int separator = subject.indexOf(FaultKind.STEP_SEPARATOR);
            if (separator < 0) {
                throw new InputException("malformed fault id '" + fault + "'; expected crash-before:PATH#STEP");
            }
            SequencePlan handler = findCallSite(subject.substring(0, separator), clientSites)
                    .getEndpoint()
                    .handler();
            checkName("step", subject.substring(separator + 1), handler.getStepNames().stream());
        }
    }

    private CallSite findCallSite(String attemptPath, List<CallSite> clientSites) {
        CallSite match = null;
        for (String segment : attemptPath.split("/", -1)) {
            Map<String, CallSite> sitesByAttemptName = new TreeMap<>();
            for (CallSite site : match == null ? clientSites : match.getChildren()) {
                site.getCall().getAttempts().forEach(attempt -> sitesByAttemptName.put(attempt.header.name(), site));
            }
            checkName("attempt", segment, sitesByAttemptName.keySet().stream());
            match = sitesByAttemptName.get(segment);
        }
        return Objects.requireNonNull(match);
    }

    private void checkName(String category, String name, Stream<String> knownNames) {
        List<String> names = knownNames.distinct().sorted().toList();
        if (!names.contains(name)) {
            throw new InputException("unknown fault id '" + fault + "': the mesh has no " + category + " '" + name + "'"
                    + NearestName.formatHint(name, names));
        }
    }
}
