package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.EXAMPLE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NoProbesTest {
    private static final String PROBE_PURPOSE = "\"purpose\":\"probe\"";

    @TempDir
    Path directory;

    @Test
    void campaignWithoutProbesRunsNoneAndFindsTheSameSets() {
        Path probed = directory.resolve("probed");
        Path injected = directory.resolve("injected");

        runLdfi("run", EXAMPLE, "--max-faults=2", "--pack=on", "-o", probed).assertExitCode(ExitCode.FINDINGS);
        runLdfi("run", EXAMPLE, "--max-faults=2", "--pack=on", "--no-probes", "-o", injected)
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("experiments", probed).out()).contains(PROBE_PURPOSE);
        assertThat(runLdfi("experiments", injected).out()).doesNotContain(PROBE_PURPOSE);
        assertThat(runLdfi("fault-sets", injected).out())
                .isNotEmpty()
                .isEqualTo(runLdfi("fault-sets", probed).out());
    }

    @Test
    void searchThatFollowsARerunSendsNoProbe() throws IOException {
        String program = Files.readString(Path.of("examples/targets/shop.py"));
        runShop("monday", program, "--max-faults=2");

        CommandResult tuesday = runShop(
                "tuesday",
                program.replace("offers.list", "offers.rank").replace("bank.pay", "bank.charge"),
                "--max-faults=1",
                "--baseline=" + directory.resolve("monday"));

        assertThat(tuesday.err()).contains("Searching for other fault sets");
        assertThat(directory.resolve("tuesday.log"))
                .content()
                .contains("faults")
                .doesNotContain("\"sessions\"");
    }

    /** Logs what the target receives to {@code NAME.log}. */
    private CommandResult runShop(String name, String program, String... options) throws IOException {
        Path script = Files.writeString(
                directory.resolve(name + ".sh"),
                "tee -a %s | PYTHONPATH=examples/targets python3 -B %s"
                        .formatted(
                                directory.resolve(name + ".log"),
                                Files.writeString(directory.resolve(name + ".py"), program)));
        Stream<String> arguments = Stream.of(
                "run",
                "--target-command=sh " + script,
                "--no-probes",
                "--pack=on",
                "--workers=2",
                "--fault-kinds=drop-request,drop-response",
                "--exclude=*:checkout@1",
                "--output=" + directory.resolve(name));
        return runLdfi(Stream.concat(arguments, Stream.of(options)).toArray()).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void inferredSearchIsRefusedWithoutProbes() {
        runLdfi("run", EXAMPLE, "--search=inferred", "--no-probes", "-o", directory)
                .assertRefused("--no-probes");
    }
}
