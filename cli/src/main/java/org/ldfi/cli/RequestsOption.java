package org.ldfi.cli;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.meshfile.RequestsFile;
import org.ldfi.model.Request;
import picocli.CommandLine.Option;

/** The option that replaces a target's own sampled requests. */
final class RequestsOption {
    @Option(
            names = "--requests",
            paramLabel = "FILE",
            description = "Sampled requests, as JSON Lines of attribute objects. Replaces the mesh's requests.")
    private @Nullable Path file;

    List<Request> readRequests(List<Request> targetRequests) {
        return file == null ? targetRequests : RequestsFile.read(file);
    }
}
