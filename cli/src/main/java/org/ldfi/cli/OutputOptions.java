package org.ldfi.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.report.ReportOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code run} and {@code export} that choose the output directory and what its reports say. */
final class OutputOptions {
    private static final Path DEFAULT_PARENT = Path.of("ldfi-output");
    private static final int MAX_NAME_LENGTH = 40;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "DIR",
            description = "The output directory: new, empty or this campaign's. Default: a new one in ldfi-output.")
    private @Nullable Path path;

    @Mixin
    private ReportOptions reportOptions;

    ReportOptions getReportOptions() {
        return reportOptions;
    }

    /** @param layoutFactory gives the campaign's layout in a directory */
    CampaignOutput openOutput(Function<Path, OutputLayout> layoutFactory, RunDeadline deadline) {
        Path outputPath = path != null
                ? path
                : chooseDefaultPath(
                        layoutFactory.apply(DEFAULT_PARENT).getTargetSource(),
                        candidate -> layoutFactory.apply(candidate).holdsInterruptedRun());
        return new CampaignOutput(layoutFactory.apply(outputPath), reportOptions, deadline);
    }

    /** Returns the directory of an interrupted run of this campaign, or else the first unused NAME, NAME-2, ... */
    private static Path chooseDefaultPath(String targetSource, Predicate<Path> holdsInterruptedRun) {
        String baseName = targetSource
                .replaceAll("(?s).*/|\\.[A-Za-z]+\\b", "")
                .replaceAll("[^A-Za-z0-9_]+", "-")
                .replaceAll("^-|-$", "");
        String name =
                baseName.isEmpty() ? "campaign" : baseName.substring(0, Math.min(baseName.length(), MAX_NAME_LENGTH));
        for (int number = 1; ; number++) {
            Path candidate = DEFAULT_PARENT.resolve(number == 1 ? name : name + "-" + number);
            if (!Files.exists(candidate) || holdsInterruptedRun.test(candidate)) {
                return candidate;
            }
        }
    }
}
