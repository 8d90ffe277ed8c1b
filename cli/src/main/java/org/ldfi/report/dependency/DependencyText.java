package org.ldfi.report.dependency;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.report.dependency.FlowDependencies.Amplification;
import org.ldfi.report.dependency.FlowDependencies.Dependency;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;

/** The table of a flow's dependencies, which the terminal and the HTML report share. */
public final class DependencyText {
    public static final List<String> HEADER =
            List.of("service", "owner", "its loss", "under", "attempts, at worst under one fault");

    private DependencyText() {}

    /** Returns one row for each service, with a cell for each column of {@link #HEADER}. */
    public static List<List<String>> listRows(FlowDependencies flow) {
        return flow.services().stream()
                .map(dependency -> List.of(
                        dependency.service(),
                        Objects.toString(dependency.owner(), ""),
                        describeLoss(dependency, flow.requestCount()),
                        String.join(
                                ", ",
                                dependency.lossFaults().stream()
                                        .map(id -> StringUtils.substringBefore(id, ':'))
                                        .distinct()
                                        .toList()),
                        dependency.amplification() == null ? "" : describeAmplification(dependency.amplification())))
                .toList();
    }

    private static String describeLoss(Dependency dependency, int requestCount) {
        int count = dependency.affectedRequestCount();
        return StoreJson.toLabel(dependency.loss()).replace('-', ' ')
                + (count == 0 || count == requestCount
                        ? ""
                        : String.format(Locale.ROOT, " %,d of %s", count, Formats.formatCount(requestCount, "request")))
                + (dependency.critical() ? " (critical)" : "");
    }

    private static String describeAmplification(Amplification value) {
        return value.fault() == null
                ? Integer.toString(value.attemptCount())
                : value.attemptCount() + " instead of " + value.faultFreeAttemptCount() + " under " + value.fault();
    }
}
