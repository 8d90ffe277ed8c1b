package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.targets.services.config.ServicesReader;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** The answer on real services does not depend on which process gives it. Each {@link ServiceEnvironment} stands for one process. */
@Execution(ExecutionMode.CONCURRENT)
class ProcessChangeIT extends CampaignTestBase {
    private static final Experiment STORE_ERROR =
            new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("error:store.get.item@1")));

    private final FakeCampaignLog log = new FakeCampaignLog();

    @Test
    void theCopyOfAnotherWorkerHidesNoDefect() throws Exception {
        try (ServiceEnvironment first = joinCampaign(formatPeerCache("shared_cache"));
                ServiceEnvironment second = joinCampaign(formatPeerCache("shared_cache"))) {
            new HttpTarget(first).run(STORE_ERROR.withoutFaults());

            assertThat(new HttpTarget(second).run(STORE_ERROR).passed()).isFalse();
        }
    }

    /** The earlier restart must neither end the verification nor hide the later pass from it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResumedCampaignVerifiesThePassesOfItsEarlierProcess(boolean needsOtherCopy) throws Exception {
        String services = formatPeerCache(needsOtherCopy ? "shared_cache" : "stale_value --fixed");
        log.isEmbedded = true;
        try (ServiceEnvironment first = joinCampaign(services)) {
            HttpTarget target = new HttpTarget(first);
            target.run(STORE_ERROR.withoutFaults());
            first.invalidations.invalidateAnswers("an earlier restart");
            first.withLease(LeaseKind.EXCLUSIVE, lease -> first.withLease(LeaseKind.WATCH, otherLease -> true));
            assertThat(target.run(STORE_ERROR).passed()).isTrue();
        }
        log.restartReasons.clear();

        try (ServiceEnvironment second = joinCampaign(services)) {
            HttpTarget target = new HttpTarget(second);
            target.verifyAnswers();

            assertThat(log.restartReasons).hasSize(needsOtherCopy ? 1 : 0);
            assertThat(target.run(STORE_ERROR).passed()).isEqualTo(!needsOtherCopy);
        }
    }

    /** The first process has either only written the file, or also found that runs depend on it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatAnotherProcessHasWrittenHidesNoDefect(boolean hasFoundDefect) throws Exception {
        ColdStartIT.assumeNamespaces();
        try (ServiceEnvironment first = joinCampaign(formatFileCache())) {
            HttpTarget target = new HttpTarget(first);
            if (hasFoundDefect) {
                target.run(STORE_ERROR);
            } else {
                target.runExploratory(STORE_ERROR.withoutFaults());
            }
        }

        try (ServiceEnvironment second = joinCampaign(formatFileCache())) {
            assertThat(new HttpTarget(second).run(STORE_ERROR).passed()).isFalse();
        }
    }

    @Test
    void aFindingThatNeedsAHiddenFileReplays() throws Exception {
        ColdStartIT.assumeNamespaces();
        Path outputDirectory = directory.resolve("out");
        runLdfi(
                        "run",
                        "--services",
                        writeQuickServices(formatFileCache()),
                        "--max-faults=1",
                        "--fault-kinds=error",
                        "--output",
                        outputDirectory)
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(directory.resolve("system/items")).exists();
        runLdfi("replay", outputDirectory, readResult("out").findings().get(0).id())
                .assertExitCode(ExitCode.OK);
    }

    private String formatPeerCache(String frontRole) {
        return formatService("front", frontRole, 1) + formatService("store", "leaf", 1) + "stateless: true\nrepeats: 1";
    }

    private String formatFileCache() {
        return formatVerdictService("front", "write_once_cache") + formatService("store", "leaf", 1) + "repeats: 1";
    }

    private Path writeQuickServices(String services) throws IOException {
        Path file = writeServices(services);
        return Files.writeString(file, Files.readString(file).replace("late_window_ms: 2000", "late_window_ms: 0"));
    }

    private ServiceEnvironment joinCampaign(String services) throws IOException {
        Path file = writeQuickServices(services);
        ServiceEnvironment environment =
                new ServiceEnvironment(ServicesReader.parse(Files.readString(file), "services.yaml", file.getParent()));
        environment.joinCampaign(log);
        return environment;
    }
}
