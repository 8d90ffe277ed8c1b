package org.ldfi.report.compare;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Request;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.VersionedJson;

/**
 * The content of {@code pin-evidence.json}: what the decisions on a campaign's findings rest on besides its result. It lets {@code ldfi
 * report} repeat them without the target or the baseline. The next night inherits the last three components. All are mutable.
 *
 * @param experimentCount that of the campaign, which grows when it is resumed
 * @param requests by digest, the pinned requests that an earlier sample had. Pins hold only their digests
 * @param completions for a profile of an incomplete campaign, that of a complete one which had started before it
 * @param witnesses by finding id, a failing experiment whose fault set exceeds the pin. It runs again if its request leaves the sample
 */
public record PinEvidence(
        long experimentCount,
        List<Rerun> reruns,
        List<TracedRun> tracedRuns,
        NavigableMap<String, Request> requests,
        NavigableMap<String, FindingProfile> completions,
        NavigableMap<String, Experiment> witnesses) {
    /** @param calls null if the run does not show the finding with {@code findingId} */
    public record TracedRun(String findingId, Experiment experiment, Symptoms.@Nullable Calls calls) {}

    /** Returns the stored evidence, without the runs of an earlier state of the campaign. */
    public static PinEvidence read(CampaignDirectory directory) {
        PinEvidence evidence = createEmpty(directory.readResult().experimentCount());
        if (Files.exists(getPath(directory))) {
            PinEvidence stored = VersionedJson.readDocument(getPath(directory), PinEvidence.class);
            evidence.inheritFrom(stored);
            if (stored.experimentCount == evidence.experimentCount) {
                evidence.reruns.addAll(stored.reruns);
                evidence.tracedRuns.addAll(stored.tracedRuns);
            }
        }
        return evidence;
    }

    private static PinEvidence createEmpty(long experimentCount) {
        return new PinEvidence(
                experimentCount,
                new ArrayList<>(),
                new ArrayList<>(),
                new TreeMap<>(),
                new TreeMap<>(),
                new TreeMap<>());
    }

    private static Path getPath(CampaignDirectory directory) {
        return directory.getPath().resolve(CampaignDirectory.PIN_EVIDENCE_FILE);
    }

    /** Returns {@code profile} with the set of its witness, so that accepting the finding again covers that too. */
    public FindingProfile addWitness(FindingProfile profile) {
        Experiment witness = witnesses.get(profile.id());
        return witness == null ? profile : profile.withSet(witness.faults());
    }

    void inheritFrom(PinEvidence earlier) {
        earlier.requests.forEach(requests::putIfAbsent);
        earlier.completions.forEach(completions::putIfAbsent);
        earlier.witnesses.forEach(witnesses::putIfAbsent);
    }

    /** Most campaigns have no such evidence, and get no file. */
    void write(CampaignDirectory directory) {
        if (!equals(createEmpty(experimentCount))) {
            VersionedJson.writeDocument(getPath(directory), this);
            return;
        }
        try {
            Files.deleteIfExists(getPath(directory));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
