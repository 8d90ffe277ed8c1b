package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Evidence;
import org.ldfi.targets.services.config.ServicesReader;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** Checks that read Redis through its proxy, which cannot tell their commands from those of the services. */
@Execution(ExecutionMode.CONCURRENT)
class ProxiedCheckIT extends CampaignTestBase {
    private static final String READ_COMMAND = "redis-cli -u redis://$STORE_0_ADDRESS get visits";

    /** The late command comes 0.7 s after the response, and so during the first check of each run. */
    @Test
    void aLateCommandDuringTheCheckIsAnAttempt() throws Exception {
        try (ServiceEnvironment environment = createEnvironment("late_command", READ_COMMAND + "; sleep 1", 2000)) {
            Evidence evidence = new HttpTarget(environment).run(HttpTargetTestBase.createExperiment());

            assertThat(HttpTargetTestBase.listAttempts(evidence)).containsExactly("store.0.tcp.incr@1=ok");
        }
    }

    /** A command in only the first check stands for a rare poll that arrives during it. */
    @ParameterizedTest
    @CsvSource({"mkdir polled, false", "true, true"})
    void oneCommandDoesNotShowThatTheCheckUsesAProxy(String condition, boolean usesProxy) throws Exception {
        String check = "cd " + directory + "; if " + condition + "; then " + READ_COMMAND + "; fi";
        try (ServiceEnvironment environment = createEnvironment("leaf", check, 0)) {
            new HttpTarget(environment).run(HttpTargetTestBase.createExperiment());

            assertThat(environment.executor.checks.usesProxy()).isEqualTo(usesProxy);
        }
    }

    private ServiceEnvironment createEnvironment(String role, String check, int windowMs) throws IOException {
        String front = role.equals("leaf") ? formatService("front", role, 1) : formatVerdictService("front", role);
        Path file = writeServices(front
                + "  store: {start: 'exec redis-server --bind 127.0.0.1 --port $PORT --save \"\"', protocol: tcp}\n"
                + "copies: 1\nrepeats: 1\nstateless: true\nexpect: {command: '" + check + "'}");
        String text = Files.readString(file).replace("late_window_ms: 2000", "late_window_ms: " + windowMs);
        return new ServiceEnvironment(ServicesReader.parse(text, "services.yaml", file.getParent()));
    }
}
