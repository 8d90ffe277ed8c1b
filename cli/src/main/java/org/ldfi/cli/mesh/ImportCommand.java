package org.ldfi.cli.mesh;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Subcommand;
import org.ldfi.files.SyncedFiles;
import org.ldfi.importer.MeshImporter;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.InputException;
import org.ldfi.report.text.Formats;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "import", description = "Build a mesh file from recorded traces and configuration.")
final class ImportCommand extends Subcommand {
    private static final int MAX_PRINTED_OMISSION_COUNT = 10;

    @Mixin
    private ImportSourceOptions sources;

    @Option(names = "--overrides", paramLabel = "FILE", description = "Your corrections of the imported values.")
    private @Nullable Path overridesFile;

    @Option(
            names = {"-o", "--output"},
            defaultValue = "mesh.yaml",
            paramLabel = "FILE",
            description = "The mesh file to write. Only an unedited import is replaced. Default: mesh.yaml.")
    private Path outputFile;

    @Override
    public Integer call() {
        if (Files.exists(outputFile) && !MeshImporter.isUneditedImport(MeshFile.readText(outputFile))) {
            throw new InputException(
                    outputFile
                            + ": the file exists, and is no import or has been edited; move your changes to an --overrides file and delete it, or choose another --output");
        }
        MeshImporter.Result result =
                MeshImporter.importMesh(sources.traceSources, sources.configSources, overridesFile);
        try {
            SyncedFiles.writeFile(
                    outputFile.toAbsolutePath(),
                    output -> output.write(result.text().getBytes(StandardCharsets.UTF_8)));
        } catch (IOException e) {
            throw new InputException(outputFile + ": cannot write the file: " + e, e);
        }
        List<String> flowNames = result.document().listFlowNames();
        getOut().println("Wrote " + outputFile + " with "
                + Formats.formatCount(
                        result.document().flows().get(0).services().size(), "service") + " and "
                + Formats.formatCount(flowNames.size(), "flow") + ", from "
                + Formats.formatCount(result.traceCount(), "trace") + ".");
        getOut().println("It has " + Formats.formatCount(result.assumedCount(), "value")
                + " marked 'assumed', which no trace shows; correct them with --overrides.");
        if (!result.omissions().isEmpty()) {
            getOut().println("Not expressed (the file lists all "
                    + result.omissions().size() + "):");
            result.omissions().stream()
                    .limit(MAX_PRINTED_OMISSION_COUNT)
                    .forEach(omission -> getOut().println("  - " + omission));
        }
        getOut().println("To find what one fault can break:");
        getOut().println("  " + Formats.getProgramName() + " run " + Formats.quotePath(outputFile) + " --max-faults 1");
        return ExitCode.OK;
    }
}
