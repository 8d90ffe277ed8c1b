package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.report.store.CampaignDirectory;

/** Whole campaigns on {@code crashes.py} and Redis, in which the process of a crashed instance must have no effect. */
@Execution(ExecutionMode.CONCURRENT)
class CrashedInstanceIT {
    private static final Path PROGRAM = Path.of("cli/src/test/resources/org/ldfi/targets/services/crashes.py")
            .toAbsolutePath();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "event, crash:worker.0, CACHE_0_UPSTREAM_ADDRESS",
        "write-behind, crash-during:worker.get.orders@1, CACHE_0_UPSTREAM_ADDRESS",
        "write-behind, crash-during:worker.get.orders@1, CACHE_0_ADDRESS"
    })
    void orderThatACrashLosesIsAFinding(String variant, String fault, String checkAddressVariable) throws IOException {
        runCampaign(variant, fault, checkAddressVariable).assertExitCode(ExitCode.FINDINGS);

        Path output = directory.resolve("out");
        assertThat(runLdfi("fault-sets", output).out().lines())
                .singleElement()
                .asString()
                .startsWith(fault);
        assertThat(runLdfi("show", output).out()).contains("the order is missing");
        String findingId =
                CampaignDirectory.open(output).readResult().findings().get(0).id();
        runLdfi("replay", output, findingId).assertExitCode(ExitCode.OK);
    }

    @ParameterizedTest
    @CsvSource({
        "queue, crash:worker.0",
        "single-session, crash:worker.0",
        "failover, crash:worker.0",
        "outbox, crash-during:worker.get.orders@1"
    })
    void systemThatSurvivesARealCrashPasses(String variant, String fault) throws IOException {
        runCampaign(variant, fault, "CACHE_0_UPSTREAM_ADDRESS").assertExitCode(ExitCode.OK);
    }

    @Test
    void instanceWithOnlyAnIdleConnectionOffersACrash() throws IOException {
        runCampaign("idle", "crash:cache.0", "CACHE_0_UPSTREAM_ADDRESS").assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void instanceThatNeitherReconnectsNorCanRestartAloneKeepsItsIdleSession() throws IOException {
        Path file = writeServices("single-session", "CACHE_0_UPSTREAM_ADDRESS");
        Files.writeString(
                file,
                Files.readString(file).replaceAll("worker: .*", "worker: {replicas: 1}")
                        + "start: 'PORT=$(echo $WORKER_0_UPSTREAM_ADDRESS | cut -d: -f2) exec python3 -S " + PROGRAM
                        + " worker single-session'\n");

        runCampaign(file, "crash:worker.0").assertExitCode(ExitCode.OK);
    }

    private CommandResult runCampaign(String variant, String fault, String checkAddressVariable) throws IOException {
        return runCampaign(writeServices(variant, checkAddressVariable), fault);
    }

    private Path writeServices(String variant, String checkAddressVariable) throws IOException {
        return Files.writeString(
                Files.createDirectories(directory.resolve("system")).resolve("services.yaml"),
                """
                version: 1
                late_window_ms: 2000
                settle_ms: 300
                copies: 1
                services:
                  front: {start: 'exec python3 -S %1$s front %2$s'}
                  worker: {start: 'exec python3 -S %1$s worker %2$s'}
                  cache: {start: 'exec redis-server --bind 127.0.0.1 --port $PORT --save "" --dir $LDFI_SCRATCH_DIRECTORY', protocol: tcp}
                request: {service: front, path: '/orders?id=${run_id}'}
                expect: {command: 'CACHE_0_ADDRESS=$%3$s python3 -S %1$s check %2$s'}
                """.formatted(PROGRAM, variant, checkAddressVariable));
    }

    private CommandResult runCampaign(Path file, String fault) {
        return runLdfi(
                "run",
                "--services",
                file,
                "--max-faults=1",
                "--include=" + fault,
                "--max-duration=4m",
                "--output",
                directory.resolve("out"));
    }
}
