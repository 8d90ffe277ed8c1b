package org.ldfi.targets.services.profile;

import java.nio.file.Path;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ldfi.model.InputException;
import org.ldfi.model.ScopeLimit;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.state.FileScan;
import org.ldfi.targets.state.OutsideFiles;
import org.ldfi.targets.state.WrittenFileRecord;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Exchanges the {@link OutsideFiles} with other processes, to which a file that is older than their first start would look like a part of
 * the build. A path below the directory of the services file is logged relative to it. Thread-safe.
 */
public final class LoggedFiles {
    /** The subject of this scope limit is a JSON array of the hidden paths, which a replay reads from the output directory. */
    private static final String LIMIT_KIND = "hidden-files";

    private final ServicesFile file;
    private final OutsideFiles outsideFiles;
    private final ProfileLog profileLog;
    private final Path directory;
    private final WrittenFileRecord record;
    private final Set<String> loggedNames = new HashSet<>();

    public LoggedFiles(ServicesFile file, OutsideFiles outsideFiles, ProfileLog profileLog) {
        this.file = file;
        this.outsideFiles = outsideFiles;
        this.profileLog = profileLog;
        this.directory =
                FileScan.findRealPath(file.directory().toString()).findFirst().orElse(file.directory());
        this.record = new WrittenFileRecord(directory);
    }

    /** Returns the paths that earlier campaigns have seen created, and that this one has not seen written. */
    public Set<Path> listEarlierPaths() {
        Set<Path> paths = record.readPaths();
        Set<Path> statePaths = outsideFiles.findStatePaths();
        paths.removeIf(path -> statePaths.stream().anyMatch(path::startsWith));
        return paths;
    }

    /** Returns whether a restart could show that a service depends on files. */
    public boolean mayHoldState() {
        return file.services().stream().anyMatch(service -> !service.isStateless() && file.canRestart(service));
    }

    /** Scans for written files, and logs those that are not logged yet. */
    public synchronized void logWrittenFiles() {
        if (!mayHoldState()) {
            return;
        }
        Set<Path> paths = outsideFiles.findStatePaths();
        Map<Boolean, List<String>> namesByIsNew = paths.stream()
                .filter(path -> loggedNames.add(formatName(path)))
                .collect(Collectors.partitioningBy(
                        outsideFiles::isNew, Collectors.mapping(this::formatName, Collectors.toList())));
        List<String> newNames = namesByIsNew.getOrDefault(true, List.of());
        List<String> changedNames = namesByIsNew.getOrDefault(false, List.of());
        if (!newNames.isEmpty() || !changedNames.isEmpty()) {
            profileLog.publishUpdate(new ProfileUpdate.WrittenFiles(newNames, changedNames));
        }
        List<Path> createdPaths = paths.stream().filter(outsideFiles::isNew).toList();
        if (!createdPaths.isEmpty()) {
            record.addPaths(createdPaths);
        }
    }

    /** Makes every later start of every process hide the written files. {@code description} names them for the verdict. */
    public void hideFiles(String description) {
        logWrittenFiles();
        outsideFiles.hideAtEveryStart();
        profileLog.publishUpdate(new ProfileUpdate.ColdStarts(formatNames(outsideFiles.listRequiredPaths())));
        profileLog.publishUpdate(new ProfileUpdate.Limit(new ScopeLimit(
                LIMIT_KIND,
                JsonMapper.shared().writeValueAsString(formatNames(outsideFiles.findStatePaths())),
                "starts of the services with the files that earlier requests wrote: " + description)));
    }

    public synchronized void adoptFiles(ProfileUpdate.WrittenFiles files) {
        loggedNames.addAll(files.newPaths());
        loggedNames.addAll(files.changedPaths());
        outsideFiles.adoptFiles(resolveNames(files.newPaths()), true);
        outsideFiles.adoptFiles(resolveNames(files.changedPaths()), false);
    }

    /** Returns whether this process has not hidden the files at every start so far. */
    public boolean adoptColdStarts(ProfileUpdate.ColdStarts coldStarts) {
        boolean isNew = !outsideFiles.isHiddenAtEveryStart();
        outsideFiles.addRequiredPaths(resolveNames(coldStarts.requiredPaths()).stream()
                .flatMap(FileScan::findRealPath)
                .toList());
        outsideFiles.hideAtEveryStart();
        return isNew;
    }

    /** Hides the files that the campaign with {@code limits} has hidden, if this machine has any of them. */
    public void adoptLimits(List<ScopeLimit> limits) {
        for (ScopeLimit limit : limits) {
            if (limit.kind().equals(LIMIT_KIND)) {
                outsideFiles.adoptFiles(resolveNames(parseNames(limit.subject())), false);
                if (!outsideFiles.findStatePaths().isEmpty()) {
                    outsideFiles.hideAtEveryStart();
                }
            }
        }
    }

    private static List<String> parseNames(String subject) {
        try {
            return JsonMapper.shared()
                    .readTree(subject)
                    .valueStream()
                    .map(JsonNode::stringValue)
                    .toList();
        } catch (JacksonException e) {
            throw new InputException(
                    "the subject of the scope limit '" + LIMIT_KIND + "' is no JSON array of paths", e);
        }
    }

    private String formatName(Path path) {
        return (path.startsWith(directory) ? directory.relativize(path) : path).toString();
    }

    private List<String> formatNames(Collection<Path> paths) {
        return paths.stream().map(this::formatName).toList();
    }

    /** The names stay strings, since another machine's need not be valid paths on this one. */
    private List<String> resolveNames(List<String> names) {
        return names.stream()
                .map(name -> name.startsWith("/") ? name : directory + "/" + name)
                .toList();
    }
}
