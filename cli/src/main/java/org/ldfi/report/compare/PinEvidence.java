package org.ldfi.report.compare;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.OptionalKey;
import org.ldfi.report.store.VersionedJson;

/**
 * The content of {@code pin-evidence.json}: what the decisions on a campaign's findings rest on besides its result. It lets {@code ldfi
 * report} repeat them without the target or the baseline. The next night inherits the last three components. All are mutable.
 *
 * @param experimentCount that of the campaign, which grows when it is resumed; -1 if all evidence is inherited
 * @param requests by digest, the pinned requests that an earlier sample had. Pins hold only their digests
 * @param completions for a profile of an incomplete campaign, that of a complete one which had started before it
 * @param witnesses by finding id, the failing experiments whose fault sets or counts exceed the pin. They run again if their requests leave the sample
 */
public record PinEvidence(
        long experimentCount,
        List<Rerun> reruns,
        List<TracedRun> tracedRuns,
        NavigableMap<String, Request> requests,
        NavigableMap<String, FindingProfile> completions,

        @JsonFormat(with = JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
        NavigableMap<String, List<Witness>> witnesses) {
    private static final long INHERITED_COUNT = -1;

    /** @param reason the masked reason of its last failure; empty if that is unknown */
    public record Witness(
            long seed,
            Request request,
            FaultSet faults,
            @OptionalKey String reason) {
        Experiment toExperiment() {
            return new Experiment(seed, request, faults);
        }
    }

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

    /** Returns what a campaign inherits from {@code directories}, which need no result, unless that is nothing. */
    public static Optional<PinEvidence> readInherited(Stream<CampaignDirectory> directories) {
        PinEvidence evidence = createEmpty(INHERITED_COUNT);
        directories
                .map(PinEvidence::getPath)
                .filter(Files::exists)
                .forEach(path -> evidence.inheritFrom(VersionedJson.readDocument(path, PinEvidence.class)));
        return Optional.of(evidence).filter(any -> !evidence.equals(createEmpty(INHERITED_COUNT)));
    }

    /** Adds this evidence to that which {@code directory} has stored with its result. */
    public void addTo(CampaignDirectory directory) {
        PinEvidence evidence = read(directory);
        evidence.inheritFrom(this);
        evidence.write(directory);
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

    /** Returns {@code profile} with the sets and counts of its witnesses, so that accepting the finding again covers those too. */
    public FindingProfile addWitnesses(FindingProfile profile, CampaignProfiles profiles) {
        FindingProfile extended = profile;
        for (Witness witness : witnesses.getOrDefault(profile.id(), List.of())) {
            extended = extended.withSet(witness.faults());
            if (SymptomText.hasCount(witness.reason())
                    && extended.symptoms()
                            .streamRuns()
                            .noneMatch(run -> SymptomText.matchesCounts(run.reason(), witness.reason()))) {
                Symptoms.Run run = Symptoms.Run.of(
                        profiles.getCountingRuns().toStoredExperiment(witness.toExperiment()), witness.reason());
                extended = extended.withContent(extended.symptoms().withWitnessRun(run), extended.sets());
            }
        }
        return extended;
    }

    List<Experiment> listWitnesses(String findingId) {
        return witnesses.getOrDefault(findingId, List.of()).stream()
                .map(Witness::toExperiment)
                .toList();
    }

    void putWitness(String findingId, Experiment experiment, String maskedReason) {
        removeWitness(findingId, experiment);
        addWitness(findingId, new Witness(experiment.seed(), experiment.request(), experiment.faults(), maskedReason));
    }

    private void addWitness(String findingId, Witness witness) {
        if (!listWitnesses(findingId).contains(witness.toExperiment())) {
            witnesses.computeIfAbsent(findingId, id -> new ArrayList<>()).add(witness);
        }
    }

    void removeWitness(String findingId, Experiment experiment) {
        witnesses.computeIfPresent(findingId, (id, list) -> {
            list.removeIf(witness -> witness.toExperiment().equals(experiment));
            return list.isEmpty() ? null : list;
        });
    }

    void inheritFrom(PinEvidence earlier) {
        earlier.requests.forEach(requests::putIfAbsent);
        earlier.completions.forEach(completions::putIfAbsent);
        earlier.witnesses.forEach((id, list) -> list.forEach(witness -> addWitness(id, witness)));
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
