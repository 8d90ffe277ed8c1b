package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.targets.services.config.ServicesReader;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.state.WrittenFileRecord;

/** Services that write files outside the scratch directory, on a machine that allows overlays. */
@Execution(ExecutionMode.CONCURRENT)
class ColdStartIT extends CampaignTestBase {
    private static final Experiment STORE_ERROR =
            new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("error:store.get.item@1")));

    @BeforeAll
    static void assumeNamespaces() throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "unshare -Urm true").start().waitFor() == 0);
    }

    @Test
    void aCacheFileHidesNoDefectInTheFirstOrSecondCampaign() throws Exception {
        for (int campaignIndex = 0; campaignIndex < 2; campaignIndex++) {
            try (ServiceEnvironment environment = createEnvironment("log_file_cache", "")) {
                assertThat(new HttpTarget(environment).run(STORE_ERROR).passed())
                        .isFalse();
                assertThat(environment.pool.getOutsideFiles().findStatePaths())
                        .isNotEmpty()
                        .allMatch(Files::exists);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"snapshot_file, 0, false", "snapshot_file --exit, 2000, false", "snapshot_file --fixed, 200, true"})
    void aFileHidesNoDefectThatFollowsTheColdRun(String role, int windowMs, boolean passes) throws Exception {
        try (ServiceEnvironment environment = createEnvironment(role, "", windowMs)) {
            Evidence evidence = new HttpTarget(environment).run(STORE_ERROR);

            assertThat(Boolean.TRUE.equals(evidence.passed())).isEqualTo(passes);
            assertThat(evidence.notes().flakiness()).isNull();
            assertThat(environment.pool.getOutsideFiles().isHiddenAtEveryStart())
                    .isNotEqualTo(passes);
        }
    }

    /** The first process sends only requests without faults, as {@code ldfi validate} does. */
    @Test
    void aFileThatOnlyAnEarlierProcessOfLdfiSawWrittenHidesNoDefect() throws Exception {
        try (ServiceEnvironment environment = createEnvironment("write_once_cache", "")) {
            new HttpTarget(environment).run(STORE_ERROR.withoutFaults());
        }
        assertThat(directory.resolve("system/items")).exists();

        try (ServiceEnvironment environment = createEnvironment("write_once_cache", "")) {
            assertThat(new HttpTarget(environment).run(STORE_ERROR).passed()).isFalse();
        }
    }

    @Test
    void aRecordedFileThatHasBeenReplacedIsNotHidden() throws Exception {
        Path token = Files.createFile(directory.toRealPath().resolve("token.txt"));
        WrittenFileRecord record = new WrittenFileRecord(directory);
        record.addPaths(List.of(token));
        assertThat(record.readPaths()).containsExactly(token);

        Files.setLastModifiedTime(token, FileTime.fromMillis(0));

        assertThat(record.readPaths()).isEmpty();
    }

    @Test
    void theRecordedFileOfEachRequestIsState() throws Exception {
        Path system = Files.createDirectory(directory.resolve("system")).toRealPath();
        List<Path> paths = List.of(Files.createFile(system.resolve("a")), Files.createFile(system.resolve("b")));
        new WrittenFileRecord(system).addPaths(paths);
        String check =
                "expect: {command: 'for name in a b; do case $LDFI_REQUEST in *plan_$name*) test -e $name || touch $name;; esac; done'}";

        try (ServiceEnvironment environment = createEnvironment("snapshot_file --fixed", check)) {
            HttpTarget target = new HttpTarget(environment);
            for (String plan : List.of("plan_a", "plan_b")) {
                target.run(new Experiment(1, new Request(Map.of("plan", plan)), FaultSet.EMPTY));
            }

            assertThat(environment.pool.getOutsideFiles().findStatePaths()).containsAll(paths);
        }
    }

    @Test
    void aRecordedFileThatNoRequestWritesAgainIsNoState() throws Exception {
        Path system = Files.createDirectory(directory.resolve("system")).toRealPath();
        new WrittenFileRecord(system).addPaths(List.of(Files.createFile(system.resolve("notes.txt"))));

        try (ServiceEnvironment environment = createEnvironment("snapshot_file --fixed", "")) {
            assertThat(new HttpTarget(environment).run(STORE_ERROR).passed()).isTrue();
            assertThat(environment.loggedFiles.listEarlierPaths()).containsExactly(system.resolve("notes.txt"));
        }
    }

    /** No process of ldfi has seen the file written, so it looks like a part of the deployment. */
    @Test
    @ExpectedFailure
    void aFileThatOnlyAnEarlierCampaignWroteHidesNoDefect() throws Exception {
        Files.createFile(Files.createDirectory(directory.resolve("system")).resolve("items"));

        try (ServiceEnvironment environment = createEnvironment("write_once_cache", "")) {
            assertThat(new HttpTarget(environment).run(STORE_ERROR).passed()).isFalse();
        }
    }

    @Test
    void aCorrectSystemWithALedgerASeededFileAndASocketPasses() throws Exception {
        Path seededFile = Files.writeString(
                Files.createDirectory(directory.resolve("system")).resolve("stock.db"), "seed\n");
        Path socket = directory.resolve("db.sock");
        String commands = """
                reset: 'grep -q seed stock.db && echo row >> stock.db && echo row >> ledger.txt'
                expect: {command: 'test -s ledger.txt && python3 -Sc "import socket, sys; socket.socket(socket.AF_UNIX).connect(sys.argv[1])" %s'}
                """.formatted(socket);
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX);
                ServiceEnvironment environment = createEnvironment("untraced_fallback --fixed", commands)) {
            server.bind(UnixDomainSocketAddress.of(socket), 1000);
            HttpTarget target = new HttpTarget(environment);

            assertThat(target.run(new Experiment(1, Request.EMPTY, FaultSet.EMPTY))
                            .passed())
                    .isTrue();

            assertThat(environment.pool.getOutsideFiles().isHiddenAtEveryStart())
                    .isFalse();
            assertThat(environment.pool.getOutsideFiles().findStatePaths())
                    .containsExactly(seededFile.resolveSibling("ledger.txt"));
            assertThat(seededFile).content().startsWith("seed\nrow\n");
        }
    }

    private ServiceEnvironment createEnvironment(String frontRole, String commands) throws Exception {
        return createEnvironment(frontRole, commands, 0);
    }

    private ServiceEnvironment createEnvironment(String frontRole, String commands, int windowMs) throws Exception {
        Path file = writeServices(
                formatVerdictService("front", frontRole).replace("exec ", "LDFI_SCRATCH_DIRECTORY=. exec ")
                        + formatService("store", "leaf", 1) + "repeats: 1\n" + commands);
        String text = Files.readString(file).replace("late_window_ms: 2000", "late_window_ms: " + windowMs);
        return new ServiceEnvironment(ServicesReader.parse(text, "services.yaml", file.getParent()));
    }
}
