package org.ldfi.campaign.state;

import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.model.InputException;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.SearchOptionsMessage;

/** Checks campaign definitions, and creates campaigns from them. */
public final class Submissions {
    private static final int MAX_DEFINITION_BYTES = 64 << 20;
    private static final int MAX_KEY_LENGTH = 1024;

    private Submissions() {}

    /**
     * Checks a definition before it is logged.
     *
     * @throws InputException if no campaign can be created from it
     */
    public static void validateDefinition(CampaignDefinition definition) {
        int keyLength = definition.getSubmissionKey().length();
        if (keyLength == 0 || keyLength > MAX_KEY_LENGTH) {
            throw new InputException(
                    "the submission key has " + keyLength + " characters; expected 1 to " + MAX_KEY_LENGTH);
        }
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
    static boolean isSameCampaign(CampaignDefinition first, CampaignDefinition second) {
        return identifyTarget(first.getTarget()).equals(identifyTarget(second.getTarget()))
                && identifyScope(first.getSearchOptions()).equals(identifyScope(second.getSearchOptions()));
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
