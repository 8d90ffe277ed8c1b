package org.ldfi.cli.report;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.WarmStart;
import org.ldfi.report.parts.PartsResult;
import org.ldfi.report.parts.PartsResultBuilder;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.PartKey;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SearchOptions;

/**
 * Pairs the parts of a campaign with those of its baseline. Either may be undivided. A part of the baseline that never started has no
 * result, and only passes on the open findings and the pins that it has inherited.
 */
public final class PartBaselines {
    private record Candidate(PartKey key, Path path) {}

    private final List<Candidate> candidates = new ArrayList<>();
    private final boolean areBothUndivided;

    /**
     * @param baselinePath null for no baseline
     * @param isDivided whether the later campaign is
     * @throws InputException if the baseline has no result or an outdated one, so that its log may have further findings, or has lost that of a part
     */
    public PartBaselines(@Nullable Path baselinePath, boolean isDivided) {
        Optional<PartsDirectory> divided = Optional.ofNullable(baselinePath).flatMap(PartsDirectory::find);
        areBothUndivided = !isDivided && divided.isEmpty();
        if (baselinePath == null) {
            return;
        }
        divided.ifPresentOrElse(
                baseline -> baseline.manifest()
                        .parts()
                        .forEach(part -> candidates.add(new Candidate(part.toKey(), baseline.resolvePart(part)))),
                () -> candidates.add(
                        new Candidate(StoredPartKeys.readKey(CampaignDirectory.open(baselinePath)), baselinePath)));
        if (!CampaignDirectory.ofPart(baselinePath).hasResult()) {
            throw CampaignDirectory.createNoResultError(baselinePath);
        }
        if (UnfinishedRun.hasUnreadResults(baselinePath)) {
            throw new InputException(baselinePath
                    + ": the last run of the baseline has not finished, and may have saved further findings; run '"
                    + Formats.formatShortCommand("report", baselinePath)
                    + "' first, with the directory 'state' of an embedded run in place");
        }
        divided.ifPresent(PartBaselines::checkPartsExist);
    }

    /** A part that a copy has lost would otherwise pass for one that never started. */
    private static void checkPartsExist(PartsDirectory baseline) {
        for (PartsResult.PartOutcome outcome : PartsResult.read(baseline).parts()) {
            if (outcome.stopReason() != null
                    && baseline.findResult(outcome.part()).isEmpty()) {
                throw new InputException(
                        baseline.resolvePart(outcome.part())
                                + ": the baseline lacks the result of this part; copy its whole directory, of which only 'state' may be left out");
            }
        }
    }

    /** Returns the directories of all parts of the baseline. */
    List<CampaignDirectory> listDirectories() {
        return candidates.stream()
                .map(candidate -> CampaignDirectory.ofPart(candidate.path()))
                .toList();
    }

    /**
     * Returns the part with an equal key. Without one, a scope without a name matches every scope, since it may share faults with each.
     * The last scope comes first, since it has the largest fault sets.
     */
    List<Path> listBaselines(PartKey key) {
        boolean hasEqualKey =
                candidates.stream().anyMatch(candidate -> candidate.key().equals(key));
        List<Path> paths = candidates.stream()
                .filter(candidate -> hasEqualKey ? candidate.key().equals(key) : isComparable(candidate.key(), key))
                .map(Candidate::path)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.reverse(paths);
        return paths;
    }

    /** Returns the part whose experiments and result the part with {@code key} starts from. */
    Optional<Path> findBaseline(PartKey key) {
        return listBaselines(key).stream().findFirst();
    }

    /** An undivided campaign may change its scope and its given fault: the comparison keeps the findings that it cannot inject. */
    private boolean isComparable(PartKey earlier, PartKey later) {
        if (areBothUndivided) {
            return earlier.flow() == null || later.flow() == null || Objects.equals(earlier.flow(), later.flow());
        }
        return earlier.hasSameRuns(later)
                && (earlier.scope().isEmpty() || later.scope().isEmpty());
    }

    /** Returns {@code options} with the guesses of the baseline of {@code key}, which the part runs first. */
    public SearchOptions addGuesses(PartKey key, SearchOptions options) {
        return findBaseline(key)
                .flatMap(CampaignDirectory::findResult)
                .map(baseline -> WarmStart.addGuesses(baseline, options))
                .orElse(options);
    }

    /** Returns the requests of the open findings that the part with {@code key} inherits. */
    public List<Request> listOpenRequests(PartKey key) {
        return listBaselines(key).stream()
                .flatMap(path -> readOpenFindings(path).stream())
                .flatMap(pending -> pending.changes().stream())
                .map(change -> change.finding().request())
                .distinct()
                .toList();
    }

    /** Returns a warning if a part of the baseline has open findings, and is paired with none of {@code keys}. */
    public Optional<String> describeUnpairedParts(List<PartKey> keys) {
        Set<Path> pairedPaths =
                keys.stream().flatMap(key -> listBaselines(key).stream()).collect(Collectors.toSet());
        List<String> paths = candidates.stream()
                .map(Candidate::path)
                .filter(path -> !pairedPaths.contains(path))
                .filter(path -> readOpenFindings(path)
                        .filter(pending -> !pending.changes().isEmpty())
                        .isPresent())
                .map(Path::toString)
                .toList();
        return paths.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "The baseline has open findings in " + PartsResultBuilder.formatNames(paths)
                                + ", which no part of this campaign has tested or inherited: the flow, scope or given fault differs.");
    }

    /** Returns the pending comparison with the part in {@code path}, unless that has neither a result nor a baseline of its own. */
    static Optional<Comparison> readOpenFindings(Path path) {
        return CampaignDirectory.findResult(path)
                .map(Comparison::createPending)
                .or(() -> Comparison.readPending(CampaignDirectory.ofPart(path)));
    }
}
