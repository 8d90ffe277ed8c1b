package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** Two campaigns use services that share state. The check fails if the store of the other campaign is running. */
@Execution(ExecutionMode.CONCURRENT)
class SharedStateIT extends CampaignTestBase {
    @Test
    void anIdleCampaignStopsItsServicesForTheTurnOfAnother() throws Exception {
        assertSeparateTurns("system");
    }

    /** Another directory has other locks, as another machine has. */
    @Test
    @ExpectedFailure
    void campaignsOnDifferentMachinesTakeTurns() throws Exception {
        assertSeparateTurns("other-system");
    }

    private void assertSeparateTurns(String secondDirectoryName) throws Exception {
        Path pidDirectory = Files.createDirectory(directory.resolve("pids"));
        String text = Files.readString(writeServices(formatVerdictService("front", "untraced_fallback --fixed")
                        + formatService("store", "leaf", 1)
                                .replace("start: '", "start: 'cd " + pidDirectory + "; touch $$; ")
                        + "reset: 'true'\nexpect: {command: 'cd " + pidDirectory
                        + "; test $(for pid in $(ls); do kill -0 $pid && echo; done | wc -l) = 1'}"))
                .replace("late_window_ms: 2000", "late_window_ms: 0");
        try (TargetFactory first = createFactory(text, "system");
                TargetFactory second = createFactory(text, secondDirectoryName)) {
            for (TargetFactory factory : List.of(first, second, first)) {
                assertThatCode(() -> assertThat(runRequest(factory).passed()).isTrue())
                        .doesNotThrowAnyException();
            }
        }
    }

    private TargetFactory createFactory(String text, String directoryName) throws IOException {
        return new TargetSpec.HttpServices(
                        "services.yaml",
                        text,
                        Files.createDirectories(directory.resolve(directoryName))
                                .toString())
                .createFactory();
    }

    private static Evidence runRequest(TargetFactory factory) throws TargetException {
        return factory.openTarget().run(new Experiment(1, Request.EMPTY, FaultSet.EMPTY));
    }
}
