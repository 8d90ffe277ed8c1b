package org.ldfi.cluster.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.ldfi.meshfile.TextFile;
import org.ldfi.model.InputException;
import org.ldfi.targets.TargetSpec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The targets that the workers' operator has registered, one file each under {@code targets/}. */
public record TargetRegistry(ClusterDirectory directory) {
    private static final int FORMAT_VERSION = 1;
    private static final String SUFFIX = ".json";

    record Registration(int formatVersion, JsonNode target) {
        Registration {
            if (formatVersion != FORMAT_VERSION) {
                throw new InputException("format_version is " + formatVersion + ", expected " + FORMAT_VERSION);
            }
        }
    }

    public void registerTarget(String name, TargetSpec spec) throws IOException {
        Path file = getFile(name);
        // A registration that was copied by hand, or written before release 0.4.0, has no copy yet.
        TargetSpec previous = findValidSpec(name).orElse(null);
        if (previous != null) {
            writeCopy(name, previous);
        }
        writeCopy(name, spec);
        if (spec instanceof TargetSpec.HttpServices) {
            Files.writeString(getHostMarker(name, spec), "");
        }
        writeSpec(file, spec);
    }

    /** Identifies all of {@code spec}. Its digest leaves out a command's directory, which may differ between machines. */
    public static String computeRegistrationId(TargetSpec spec) {
        return UUID.nameUUIDFromBytes(spec.toJson().getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    /** The copy outlives a later registration of {@code name}, so that the findings of earlier campaigns replay. */
    private void writeCopy(String name, TargetSpec spec) throws IOException {
        writeSpec(getCopyDirectory(name, spec.computeDigest()).resolve(computeRegistrationId(spec) + SUFFIX), spec);
    }

    private static void writeSpec(Path file, TargetSpec spec) throws IOException {
        Files.createDirectories(Objects.requireNonNull(file.getParent()));
        ConfigFiles.write(
                file, new Registration(FORMAT_VERSION, JsonMapper.shared().readTree(spec.toJson())));
    }

    public Optional<TargetSpec> findSpec(String name) {
        return readSpec(getFile(name));
    }

    /**
     * Returns the registration on which a campaign may run.
     *
     * @throws InputException if its services file has changed, so that old commands and requests would stand for the new build
     */
    public Optional<TargetSpec> findCurrentSpec(String name) {
        Optional<TargetSpec> spec = findSpec(name);
        if (spec.orElse(null) instanceof TargetSpec.HttpServices services) {
            Path file = services.resolveFile();
            boolean isPresent = Files.isRegularFile(file);
            // A machine that has only a copy of the registration, or none of the code, needs no services file.
            if (isPresent
                    ? !TextFile.read(file).equals(services.text())
                    : Files.isDirectory(Path.of(services.directory())) && Files.exists(getHostMarker(name, services))) {
                throw new InputException(file + (isPresent ? " has changed" : " has been deleted") + " since target '"
                        + name + "' was registered; run 'ldfi cluster register-target' again on each machine");
            }
        }
        return spec;
    }

    /**
     * Returns the target with {@code digest} that is or was registered as {@code name}. Returns nothing if that may be any of
     * several commands, since one in another directory is other code.
     *
     * @param registrationId that on the machine that submitted the campaign; empty before release 0.7.0
     */
    public Optional<TargetSpec> findSpec(String name, String digest, String registrationId) {
        Path copyDirectory = getCopyDirectory(name, digest);
        // Releases before 0.7.0 kept one copy for each digest, which is the last that their campaigns can have used.
        Path legacyCopy = Path.of(copyDirectory + SUFFIX);
        List<Path> files = new ArrayList<>(List.of(legacyCopy));
        if (!registrationId.isEmpty() || !Files.exists(legacyCopy)) {
            files.add(getFile(name));
            files.addAll(listCopies(copyDirectory));
        }
        List<TargetSpec> specs = files.stream()
                .flatMap(file -> readSpec(file).stream())
                .filter(spec -> spec.computeDigest().equals(digest))
                .distinct()
                .toList();
        return specs.stream()
                .filter(spec -> specs.size() == 1
                        || !spec.runsCommands()
                        || computeRegistrationId(spec).equals(registrationId))
                .findFirst();
    }

    private static List<Path> listCopies(Path copyDirectory) {
        try (Stream<Path> files = Files.isDirectory(copyDirectory) ? Files.list(copyDirectory) : Stream.empty()) {
            return files.filter(file -> file.toString().endsWith(SUFFIX))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path getCopyDirectory(String name, String digest) {
        UUID key = UUID.nameUUIDFromBytes((name + " " + digest).getBytes(StandardCharsets.UTF_8));
        return directory.getTargetsDirectory().resolve("versions").resolve(key.toString());
    }

    /** Returns the file whose presence shows that {@code spec} was registered on this machine, even if the directory is shared or copied. */
    private Path getHostMarker(String name, TargetSpec spec) {
        return Path.of(getCopyDirectory(name, spec.computeDigest()) + SUFFIX + "." + LocalHost.findHostName());
    }

    private static Optional<TargetSpec> readSpec(Path file) {
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        JsonNode target = ConfigFiles.read(file, Registration.class).target();
        try {
            return Optional.of(TargetSpec.fromJson(target.toString()));
        } catch (InputException e) {
            throw new InputException(file + ": " + e.getMessage(), e);
        }
    }

    /** Returns when a target was last registered or deleted, if one ever was. */
    public Optional<FileTime> findModificationTime() throws IOException {
        Path targets = directory.getTargetsDirectory();
        return Files.isDirectory(targets) ? Optional.of(Files.getLastModifiedTime(targets)) : Optional.empty();
    }

    /** Returns the names of the valid registrations of commands. */
    public List<String> listCommandNames() throws IOException {
        try (Stream<Path> files = Files.list(directory.getTargetsDirectory())) {
            return files.map(file -> file.getFileName().toString())
                    .filter(fileName -> fileName.endsWith(SUFFIX))
                    .map(fileName -> fileName.substring(0, fileName.length() - SUFFIX.length()))
                    .filter(this::isValidCommand)
                    .sorted()
                    .toList();
        }
    }

    private boolean isValidCommand(String name) {
        return findValidSpec(name).filter(TargetSpec.Command.class::isInstance).isPresent();
    }

    private Optional<TargetSpec> findValidSpec(String name) {
        try {
            return findSpec(name);
        } catch (InputException e) {
            return Optional.empty();
        }
    }

    private Path getFile(String name) {
        ClusterConfig.checkName(name);
        return directory.getTargetsDirectory().resolve(name + SUFFIX);
    }
}
