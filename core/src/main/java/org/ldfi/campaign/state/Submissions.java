package org.ldfi.campaign.state;

import org.ldfi.campaign.SubmissionKeys;
import org.ldfi.campaign.SubmissionKeys.PartKey;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.GroupDefinition;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.model.InputException;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.SearchOptionsMessage;

/** Checks campaign definitions, and creates campaigns from them. */
public final class Submissions {
    private static final int MAX_DEFINITION_BYTES = 64 << 20;
    private static final int MAX_KEY_LENGTH = 1024;
    private static final int MAX_PART_COUNT = 1000;

    private Submissions() {}

    /**
     * Checks a request before it is logged.
     *
     * @throws InputException if no campaign can be created from it
     */
    public static void validateRequest(SubmitRequest request) {
        if (request.hasGroup()) {
            GroupDefinition group = request.getGroup();
            PartKey key = CampaignGroups.parsePartKey(request);
            if (!request.getIsPart()
                    || !key.groupKey().equals(group.getKey())
                    || key.partIndex() >= group.getPartCount()
                    || group.getPartCount() > MAX_PART_COUNT
                    || group.getManifest().isEmpty()
                    || group.getSerializedSize() > MAX_DEFINITION_BYTES) {
                throw new InputException("a group needs a manifest, at most " + MAX_PART_COUNT + " parts and "
                        + MAX_DEFINITION_BYTES + " bytes, and the submitted campaign among its parts");
            }
        }
        validateDefinition(request.getDefinition());
    }

    /** Throws {@link InputException} unless {@code key} may name a campaign. */
    private static void checkKey(String key) {
        if (key.isEmpty() || key.length() > MAX_KEY_LENGTH) {
            throw new InputException(
                    "the submission key has " + key.length() + " characters; expected 1 to " + MAX_KEY_LENGTH);
        }
    }

    private static void validateDefinition(CampaignDefinition definition) {
        String key = definition.getSubmissionKey();
        checkKey(SubmissionKeys.parsePartKey(key).map(PartKey::groupKey).orElse(key));
        checkTeam(definition.getTenant().getTeam());
        if (definition.getSerializedSize() > MAX_DEFINITION_BYTES) {
            throw new InputException("the campaign's target and requests take " + definition.getSerializedSize()
                    + " bytes; the limit is " + MAX_DEFINITION_BYTES);
        }
        if (definition.getMaxExperiments() < 0
                || definition.getMaxDurationMs() < 0
                || definition.getExperimentDelayMs() < 0) {
            throw new InputException("max_experiments, max_duration_ms and experiment_delay_ms must not be negative");
        }
        try {
            SearchOptions options = SolverCodec.decodeOptions(definition.getSearchOptions());
            if (options.seeds().isEmpty() || options.requests().isEmpty() || options.maxFaults() < 0) {
                throw new InputException(
                        "a campaign needs at least one seed, one request and a max_faults of 0 or more");
            }
            new Search(options, CampaignData.toLimit(definition.getMaxExperiments()));
        } catch (IllegalArgumentException | IndexOutOfBoundsException exception) {
            throw new InputException("invalid search options: " + exception.getMessage(), exception);
        }
    }

    /** Throws {@link InputException} unless {@code team} is empty or a valid name. */
    public static void checkTeam(String team) {
        if (!team.matches("[\\p{L}\\p{N}._-]{0,100}")) {
            throw new InputException("the team '" + team + "' must be at most 100 letters, digits, '.', '_' or '-'");
        }
    }

    /** Returns {@code definition} in the current format. */
    static CampaignDefinition upgradeDefinition(CampaignDefinition definition) {
        return definition.toBuilder()
                .setSearchOptions(SolverCodec.upgradeOptions(definition.getSearchOptions()))
                .build();
    }

    /** Returns whether two definitions ask the same question, whatever their budgets, labels and tuning. */
    static boolean isSameCampaign(CampaignDefinition first, CampaignDefinition second, Step step) {
        // Entries of earlier formats must meet no new refusal.
        return !(step.hasGroups() && hasOtherRegistration(first, second))
                && identifyTarget(first.getTarget()).equals(identifyTarget(second.getTarget()))
                && identifyScope(first.getSearchOptions()).equals(identifyScope(second.getSearchOptions()));
    }

    /**
     * Returns whether two definitions name different registered targets. Those may have one digest, which leaves out a
     * command's directory because that differs between the workers' machines.
     */
    private static boolean hasOtherRegistration(CampaignDefinition first, CampaignDefinition second) {
        return first.getTarget().getSpecification().isEmpty()
                && second.getTarget().getSpecification().isEmpty()
                && !first.getTarget().getName().equals(second.getTarget().getName());
    }

    /** Refuses to continue a campaign under another target version than its results have. */
    static void checkVersion(CampaignDefinition definition, CampaignSummary.Builder summary) {
        String version = definition.getTarget().getVersion();
        if (!version.isEmpty() && !version.equals(summary.getTargetVersion())) {
            throw new InputException("--target-version is '" + version + "', but campaign " + summary.getCampaignId()
                    + " has the version '" + summary.getTargetVersion() + "'; choose another --output");
        }
    }

    static Campaign createCampaign(
            long id, CampaignDefinition definition, long epochMs, BlobPool pool, Step step, PreparedSearches searches) {
        CampaignRecord.Builder record = CampaignRecord.newBuilder()
                .setMaxExperiments(definition.getMaxExperiments())
                .setMaxDurationMs(definition.getMaxDurationMs())
                .setSearchVersion(step.searchVersion())
                .setOriginMs(step.timeMs());
        record.getTargetChecksBuilder()
                .setIsVersionChosen(!definition.getTarget().getVersion().isEmpty());
        record.getStatusBuilder()
                .getSummaryBuilder()
                .setCampaignId(id)
                .setSubmissionKey(definition.getSubmissionKey())
                .setTargetName(definition.getTarget().getName())
                .setTargetDigest(definition.getTarget().getDigest())
                .setTargetVersion(definition.getTarget().getVersion())
                .setMaxFaults(definition.getSearchOptions().getMaxFaults())
                .setTenant(definition.getTenant())
                .setSubmittedAtEpochMs(epochMs);
        return new Campaign(record.build(), CampaignData.create(pool, definition), searches.takeSearch(definition));
    }

    private static String identifyTarget(PinnedTarget target) {
        return target.getDigest().isEmpty() ? target.getName() + "\0" + target.getSpecification() : target.getDigest();
    }

    private static SearchOptionsMessage identifyScope(SearchOptionsMessage options) {
        return options.toBuilder()
                .clearWorkerCount()
                .clearWarmStart()
                .clearWarmProbes()
                .clearWarmLineage()
                .clearAuditBudgetMs()
                .clearPacking()
                .build();
    }
}
