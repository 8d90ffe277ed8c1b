package org.ldfi.cli;

import java.util.Locale;
import org.ldfi.campaign.proto.Priority;
import org.ldfi.campaign.proto.Tenant;
import org.ldfi.campaign.state.Submissions;
import picocli.CommandLine.Option;

/** The options that decide a campaign's share of a cluster's workers. */
final class TenantOptions {
    private enum Level {
        LOW,
        NORMAL,
        HIGH
    }

    @Option(
            names = "--team",
            paramLabel = "NAME",
            description = "On a cluster: the team whose share of the workers the campaign uses.")
    private String team = "";

    @Option(
            names = "--priority",
            paramLabel = "LEVEL",
            description = "On a cluster: low, normal or high. Each gets 8 times the worker time of the one before."
                    + " Default: normal.")
    private Level level = Level.NORMAL;

    /** Returns the value of {@code --priority} that gives {@code priority}. */
    static String formatPriority(Priority priority) {
        return priority.name().replace("PRIORITY_", "").toLowerCase(Locale.ROOT);
    }

    Tenant createTenant() {
        Submissions.checkTeam(team);
        return Tenant.newBuilder()
                .setTeam(team)
                .setPriority(Priority.valueOf("PRIORITY_" + level.name()))
                .build();
    }
}
