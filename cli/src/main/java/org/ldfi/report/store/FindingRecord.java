package org.ldfi.report.store;

import java.util.regex.Pattern;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;

/**
 * A confirmed finding: the minimal failing sets of one cause, with the experiment that reproduces it.
 *
 * @param id a digest of the cause, stable across campaigns
 * @param requestIndex the index of {@code request} in the campaign's requests
 * @param faultSetCount the finding's minimal sets for its own seed and request, run or predicted
 * @param affectedRequestCount the sampled requests that some minimal set of this finding fails, under any seed
 * @param requestShare {@code affectedRequestCount} as a fraction of the sampled requests
 * @param evidenceDigest the digest, in hexadecimal, that a replay must reproduce
 * @param replay a shell command that runs the experiment again
 */
public record FindingRecord(
        String id,
        Outcome kind,
        String reason,
        Cause cause,
        FaultSet faults,
        long seed,
        Request request,
        int requestIndex,
        long faultSetCount,
        int affectedRequestCount,
        double requestShare,
        String evidenceDigest,
        String replay) {
    private static final Pattern ID = Pattern.compile("\\w[\\w-]*");

    public FindingRecord {
        checkId(id);
        if (requestIndex < 0) {
            throw new IllegalArgumentException("request_index is " + requestIndex + ", expected 0 or more");
        }
    }

    /** Printed commands and regular expressions hold the id of a finding or a problem without quotes. */
    public static void checkId(String id) {
        if (!ID.matcher(id).matches()) {
            throw new IllegalArgumentException("an id has other characters than letters, digits and hyphens");
        }
    }

    public boolean runsOnRealServices() {
        return evidenceDigest.equals(StoreJson.REAL_SERVICES_DIGEST);
    }

    /** Returns this record for another failing experiment of its cause. Its reason and its digest stay. */
    public FindingRecord withExperiment(Experiment experiment) {
        return new FindingRecord(
                id,
                kind,
                reason,
                cause,
                experiment.faults(),
                experiment.seed(),
                experiment.request(),
                0,
                1,
                1,
                requestShare,
                evidenceDigest,
                replay);
    }

    public Experiment toExperiment() {
        return new Experiment(seed, request, faults);
    }
}
