package org.ldfi.cli.report;

import static org.ldfi.report.text.Formats.sanitizeText;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Subcommand;
import org.ldfi.report.dependency.DependencyText;
import org.ldfi.report.dependency.FlowDependencies;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "dependencies",
        description = "List whether the loss of each service fails, degrades or spares the request.",
        footer = {"", "On a mesh it runs every single fault in the emulator. It never starts an external target."})
public final class DependenciesCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Option(names = "--json", description = "Print the dependencies as JSON.")
    private boolean isJson;

    @Option(
            names = "--all-requests",
            description = "Use no sample of the requests, even if the mesh is so large that this takes hours.")
    private boolean usesAllRequests;

    @Override
    public Integer call() {
        List<CampaignDirectory> directories = StoredParts.open(path, getErr()).parts();
        DirectoryDependencies source = DirectoryDependencies.createMeasuring(getErr(), usesAllRequests);
        List<FlowDependencies> flows = directories.stream()
                .map(directory -> source.computeDependencies(directory, TargetModels.readSpec(directory)))
                .distinct()
                .toList();
        PartsDirectory.find(path)
                .filter(parts -> parts.manifest().parts().size() > directories.size())
                .ifPresent(parts -> getErr().println("Only " + directories.size() + " of "
                        + parts.manifest().parts().size() + " parts have a result, so some flows may be missing."));
        if (isJson) {
            getOut().println(StoreJson.MAPPER
                    .writerWithDefaultPrettyPrinter()
                    .writeValueAsString(Map.of("flows", flows)));
        } else {
            getOut().println(flows.stream().map(DependenciesCommand::formatFlow).collect(Collectors.joining("\n\n")));
        }
        return ExitCode.OK;
    }

    private static String formatFlow(FlowDependencies flow) {
        List<String> lines = new ArrayList<>();
        lines.add((flow.flow() == null
                        ? ""
                        : "Flow " + flow.flow() + (flow.owner() == null ? "" : " (owner " + flow.owner() + ")") + ": ")
                + Formats.formatCount(flow.services().size(), "service") + ", "
                + Formats.formatCount(flow.requestCount(), "sampled request") + ". " + flow.limitation());
        lines.add("");
        lines.addAll(formatTable(DependencyText.listRows(flow)));
        return lines.stream().map(line -> sanitizeText(line).stripTrailing()).collect(Collectors.joining("\n"));
    }

    /** Returns the header and {@code rows} in aligned columns, without the empty ones. */
    private static List<String> formatTable(List<List<String>> rows) {
        int[] widths = IntStream.range(0, DependencyText.HEADER.size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElse(0))
                .toArray();
        List<List<String>> allRows = new ArrayList<>(rows);
        allRows.add(0, DependencyText.HEADER);
        return allRows.stream()
                .map(row -> IntStream.range(0, widths.length)
                        .filter(column -> widths[column] > 0)
                        .mapToObj(column -> StringUtils.rightPad(
                                row.get(column),
                                Math.max(
                                        widths[column],
                                        DependencyText.HEADER.get(column).length())))
                        .collect(Collectors.joining("  ")))
                .toList();
    }
}
