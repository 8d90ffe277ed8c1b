package org.ldfi.report.store;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.SearchOptions;

/**
 * The content of {@code campaign.json}, which is written first and marks a directory as one campaign's.
 *
 * @param identity a digest of every input that decides the answer; a directory accepts only an equal one
 * @param submissionKey the key under which the campaign is submitted, so that a resumed run finds it
 * @param targetSource the target's file name or command
 * @param targetSpec the pinned target in the encoding of the {@code targets} package; it holds a mesh's whole text
 * @param options the options, with the sampled requests
 * @param part null if a release before 0.7.0 has submitted the campaign
 */
public record CampaignManifest(
        String identity,
        String submissionKey,
        String targetSource,
        String targetSpec,
        SearchOptions options,
        @OptionalKey @Nullable PartKey part) {
    /** Returns a relative clause that names this campaign's values of the common options in which {@code other} differs. */
    String describeDifference(CampaignManifest other) {
        List<String> otherOptions = other.formatCommonOptions();
        String difference = formatCommonOptions().stream()
                .filter(option -> !otherOptions.contains(option))
                .collect(joining(" "));
        return difference.isEmpty() ? "whose target, requests or options differ" : "which has " + difference;
    }

    private List<String> formatCommonOptions() {
        return List.of(
                "--max-faults " + options.maxFaults(),
                "--seed " + options.seeds().stream().map(String::valueOf).collect(joining(",")),
                "--fault-kinds "
                        + options.filter().kinds().stream()
                                .map(FaultKind::getLabel)
                                .collect(joining(",")));
    }
}
