package org.ldfi.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.importer.Importer;
import org.ldfi.model.InputException;
import org.ldfi.report.text.Formats;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "init", description = "Write a commented services file or mesh file to start from.")
final class InitCommand extends Subcommand {
    private static final int MAX_PRINTED_ITEM_COUNT = 40;

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description = "The file to create. Default: services.yaml with --from, and otherwise mesh.yaml.")
    private @Nullable Path file;

    @Option(
            names = "--from",
            paramLabel = "SOURCE",
            description =
                    "Draft a services file from a Docker Compose file, or from traces in OTLP, Jaeger or Zipkin JSON.")
    private @Nullable Path source;

    @Override
    public Integer call() {
        if (source == null) {
            writeMesh(Objects.requireNonNullElse(file, Path.of("mesh.yaml")));
        } else {
            writeServices(source, Objects.requireNonNullElse(file, Path.of("services.yaml")));
        }
        return ExitCode.OK;
    }

    static String readStarterMesh() {
        try (InputStream input = Objects.requireNonNull(InitCommand.class.getResourceAsStream("starter-mesh.yaml"))) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeMesh(Path output) {
        createFile(output, new ByteArrayInputStream(readStarterMesh().getBytes(UTF_8)));
        getOut().println("Wrote " + output + ". It has two bugs; to find them:");
        getOut().println("  " + Formats.getProgramName() + " run " + Formats.quotePath(output) + " --max-faults 1");
    }

    private void writeServices(Path input, Path output) {
        Importer.Result result = Importer.importFile(input, output, System.getenv());
        for (Path path : result.extraFiles().keySet()) {
            if (Files.exists(path)) {
                throw new InputException(path + ": the file already exists; choose another name than " + output);
            }
        }
        createFile(output, new ByteArrayInputStream(result.text().getBytes(UTF_8)));
        result.extraFiles().forEach((path, text) -> {
            createFile(path, new ByteArrayInputStream(text.getBytes(UTF_8)));
            getOut().println("Wrote " + path + ".");
        });
        printList(result.notes());
        getOut().println("Wrote " + output + " with " + Formats.formatCount(result.serviceCount(), "service")
                + ". Still to do, each marked TODO in the file:");
        printList(result.tasks());
        getOut().println("Then check what ldfi sees of one request:");
        getOut().println("  " + Formats.getProgramName() + " validate --services " + Formats.quotePath(output)
                + " --list-points");
    }

    private void printList(List<String> items) {
        items.stream().limit(MAX_PRINTED_ITEM_COUNT).forEach(item -> getOut().println("  - " + item));
        if (items.size() > MAX_PRINTED_ITEM_COUNT) {
            getOut().println("  - and " + (items.size() - MAX_PRINTED_ITEM_COUNT) + " more");
        }
    }

    private static void createFile(Path output, InputStream content) {
        // Files.copy replaces nothing unless it is told to.
        try (content) {
            Files.copy(content, output);
        } catch (FileAlreadyExistsException e) {
            throw new InputException(output + ": the file already exists; choose another name", e);
        } catch (IOException e) {
            throw new InputException(output + ": cannot create the file: " + e, e);
        }
    }
}
