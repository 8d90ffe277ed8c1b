package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Correct systems on {@code ldfi_plain.py} pass. */
@Timeout(120)
class PlainLibraryTest {
    @TempDir
    Path directory;

    @Test
    void aLoopEndsOnItsOwnAdditionsToACounter() throws IOException {
        assertPasses("crash:store.0", """
                def run_client(context):
                    for _ in range(100):
                        if context.call_instance("get", "store.0", 50) == "ok" or context.test_counter("spent", "retries", 3):
                            return "pass"
                        context.add_to_counter("retry", "retries")
                    raise SystemExit("the loop does not end")
                serve_handlers({"client": run_client, "store": lambda context: "ok"})
                """);
    }

    @Test
    void aHandlerMayRespondWithTheResultTimeout() throws IOException {
        assertPasses("drop-request:get@1/read@1", """
                def run_client(context):
                    context.call_instance("get", "api.0", 1000)
                    return "pass" if context.time_ms < 100 else "too slow"
                serve_handlers({"client": run_client, "api": lambda context: context.call_instance("read", "store.0", 50)})
                """);
    }

    private void assertPasses(String fault, String program) throws IOException {
        Path script =
                Files.writeString(directory.resolve("target.py"), "from ldfi_plain import serve_handlers\n" + program);
        String command = "PYTHONPATH='%s' python3 '%s'".formatted(Examples.findFile("targets"), script);

        assertThat(runLdfi("inject", "--target-command", command, "--fault", fault)
                        .out())
                .containsPattern("\"outcome\" ?: ?\"pass\"");
    }
}
