package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.ExitCode;

@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class DeploymentIT extends CampaignTestBase {
    @Test
    void aBuildIdThatChangesAfterTheRunsWithoutFaultsPreventsTheVerdict() throws IOException {
        Files.writeString(
                directory.resolve("build-id.sh"),
                "grep -qsaE '(crash|error):store' ../out/state/log && echo second || echo first");
        String services = formatService("front", "stale_value --fixed", 1) + formatService("store", "leaf", 1)
                + "copies: 1\nbuild_id: sh ../build-id.sh";

        runCampaign("out", services, "--fault-kinds=crash,error,crash-during,status")
                .assertRefused("build_id has changed", "'first'", "'second'");
    }

    @Test
    void processesThatStartedBeforeADeploymentDoNotPassForTheNewBuild() throws IOException {
        Files.writeString(directory.resolve("flags"), "--fixed");
        Files.writeString(directory.resolve("load-and-deploy.sh"), "cat ../flags; : >../flags");
        String services = formatService("front", "stale_value $(sh ../load-and-deploy.sh)", 1)
                + formatService("store", "leaf", 1) + "stateless: true\ncopies: 1\nbuild_id: wc -c ../flags";

        assertOneFurtherStart(services);
    }

    @Test
    void aNamedFileThatIsDeployedDuringTheFirstStartGivesEveryAnswer() throws IOException {
        Files.writeString(directory.resolve("flags.txt"), "--fixed");
        Files.writeString(directory.resolve("load-and-deploy.sh"), "cat $1; [ ! -s $1 ] || : >$1");
        String services = formatService("front", "stale_value $(sh ../load-and-deploy.sh ../flags.txt)", 1)
                + formatService("store", "leaf", 1) + "stateless: true\ncopies: 1";

        assertOneFurtherStart(services);
    }

    /** Asserts that a first campaign starts both services once more than a second one, during which nothing is deployed. */
    private void assertOneFurtherStart(String services) throws IOException {
        Path startLog = directory.resolve("starts.log");

        runCampaign("out", services, "--fault-kinds=crash");
        int startCount = Files.readAllLines(startLog).size();
        Files.delete(startLog);
        Files.delete(directory.resolve("count"));
        runCampaign("control", services, "--fault-kinds=crash");

        assertThat(startCount).isEqualTo(Files.readAllLines(startLog).size() + 2);
    }

    @Test
    void aFinishedCampaignIsNotRepeatedForAnotherBuild() throws IOException {
        Files.writeString(directory.resolve("build"), "first");
        String services = formatService("front", "stale_value --fixed", 1) + formatService("store", "leaf", 1)
                + "build_id: cat ../build";
        runCampaign("out", services, "--fault-kinds=crash").assertExitCode(ExitCode.OK);

        runCampaign("out", services, "--fault-kinds=crash", "--target-version=first")
                .assertExitCode(ExitCode.OK);
        runCampaign("out", services, "--fault-kinds=crash", "--target-version=second")
                .assertRefused("'first'", "'second'");
    }

    @Test
    void aCampaignWithoutItsResultStartsAgainOnAnotherBuild() throws IOException {
        Path build = Files.writeString(directory.resolve("build"), "first");
        String services = formatService("front", "stale_value --fixed", 1) + formatService("store", "leaf", 1)
                + "build_id: cat ../build";
        runCampaign("finished", services, "--fault-kinds=crash").assertExitCode(ExitCode.OK);
        Path interrupted = Files.createDirectory(directory.resolve("out"));
        for (String name : List.of("campaign.json", "state")) {
            Files.move(directory.resolve("finished").resolve(name), interrupted.resolve(name));
        }

        Files.writeString(build, "second");
        runCampaign("out", services, "--fault-kinds=crash").assertExitCode(ExitCode.OK);

        assertThat(readResult("out").scope().targetVersion()).isEqualTo("second");
    }

    @ParameterizedTest
    @CsvSource({"build, version was", "check.sh, check.sh has changed"})
    void theStartOfALongBuildIdAndTheCheckScriptBelongToTheBuild(String changedName, String expectedMessage)
            throws IOException {
        String comments = "# image\n".repeat(1000);
        Files.writeString(directory.resolve("build"), comments);
        Files.writeString(directory.resolve("check.sh"), comments);
        String services = formatService("front", "stale_value --fixed", 1) + formatService("store", "leaf", 1)
                + "build_id: cat ../build\nexpect: {command: sh ../check.sh}";
        runCampaign("out", services, "--fault-kinds=crash").assertExitCode(ExitCode.OK);

        Files.writeString(directory.resolve(changedName), "# new\n" + comments);

        runCampaign("out", services, "--fault-kinds=crash").assertRefused(expectedMessage);
    }
}
