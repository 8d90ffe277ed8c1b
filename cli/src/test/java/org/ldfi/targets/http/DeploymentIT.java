package org.ldfi.targets.http;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
}
