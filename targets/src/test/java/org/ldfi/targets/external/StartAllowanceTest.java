package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.model.CounterNameCheck;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.targets.build.BuildWatch;

class StartAllowanceTest {
    /** Only the second process starts slowly. By the check's clock, each step takes a minute. */
    @Test
    void startOfAReplacedProcessDoesNotCountAgainstTheTimeout(@TempDir Path directory) throws TargetException {
        ShellCommand command = new ShellCommand("""
                mkdir started 2>/dev/null || sleep 6
                read -r line
                id=${line#*:}
                echo '{"id": '"${id%%,*}"', "outcome": "pass", "spans": []}'
                read -r line
                """, directory);
        AtomicLong timeMs = new AtomicLong();
        RetainedStateCheck check = new RetainedStateCheck(() -> timeMs.addAndGet(60_000));
        check.joinCampaign();
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.EMPTY);
        try (ExternalTarget target = new ExternalTarget(
                command,
                Duration.ofSeconds(5),
                new BuildWatch(List.of(), List.of(), List.of()),
                new CounterNameCheck(),
                new SecondAnswerCheck(),
                check)) {
            target.run(experiment);

            assertThat(target.run(experiment).passed()).isTrue();
        }
    }
}
