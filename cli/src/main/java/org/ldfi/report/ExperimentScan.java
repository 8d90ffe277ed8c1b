package org.ldfi.report;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Outcome;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.ExperimentRecord;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.trace.CallSite;

/**
 * What the reports take from one pass over a campaign's experiments.
 *
 * @param faultFreeExperiments those that passed
 * @param crashedServices the services of which some experiment took down an instance
 * @param realCalls the calls to real services that got a fault, including those that only other faults lead to
 */
record ExperimentScan(List<Experiment> faultFreeExperiments, Set<String> crashedServices, Set<CallSite> realCalls) {
    static ExperimentScan read(CampaignDirectory directory) {
        ExperimentScan scan = new ExperimentScan(new ArrayList<>(), new HashSet<>(), new HashSet<>());
        directory.forEachExperiment(scan::addExperiment);
        return scan;
    }

    private void addExperiment(ExperimentRecord record) {
        if (record.faults().size() == 0
                && record.outcome() == Outcome.PASS
                && !record.toExperiment().isProbe()) {
            faultFreeExperiments.add(record.toExperiment());
        }
        for (Fault fault : record.faults().faults()) {
            if (fault.kind() == FaultKind.CRASH) {
                crashedServices.add(SpanNames.getServiceName(fault.subject()));
            } else if (fault.kind().isOnAttempt() && record.evidenceDigest().equals(StoreJson.REAL_SERVICES_DIGEST)) {
                String path = fault.getLocation();
                String caller =
                        new Fault(fault.kind(), path.substring(0, Math.max(0, path.lastIndexOf('/')))).getRealService();
                realCalls.add(new CallSite(
                        path,
                        caller.isEmpty() ? "" : caller + ".0",
                        new Fault(fault.kind(), path).getRealService() + ".0"));
            }
        }
    }
}
