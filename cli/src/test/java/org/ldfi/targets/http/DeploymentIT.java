package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.cli.ExitCode;

@Timeout(300)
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
        Path startLog = directory.resolve("starts.log");

        runCampaign("out", services, "--fault-kinds=crash");
        int startCount = Files.readAllLines(startLog).size();
        Files.delete(startLog);
        runCampaign("control", services, "--fault-kinds=crash");

        assertThat(startCount).isEqualTo(Files.readAllLines(startLog).size() + 2);
    }

    @Test
    void aFinishedCampaignIsNotRepeatedForAnotherBuild() throws IOException {
        Path build = Files.writeString(directory.resolve("build"), "first");
        String services = formatService("front", "stale_value --fixed", 1) + formatService("store", "leaf", 1)
                + "build_id: cat ../build";
        runCampaign("out", services, "--fault-kinds=crash").assertExitCode(ExitCode.OK);

        runCampaign("out", services, "--fault-kinds=crash", "--target-version=first")
                .assertExitCode(ExitCode.OK);
        runCampaign("out", services, "--fault-kinds=crash", "--target-version=second")
                .assertRefused("'first'", "'second'");
    }
}
