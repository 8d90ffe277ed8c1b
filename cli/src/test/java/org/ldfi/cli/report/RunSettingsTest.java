package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;
import static org.ldfi.cli.report.Campaigns.replaceOnce;
import static org.ldfi.cli.report.Nights.assertNight;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;

/** A campaign resolves no finding of another flow or another {@code --service-delay}. */
@Timeout(240)
class RunSettingsTest {
    private static final String MESH = """
            version: 2
            flows:
              play: {entry: {call: shop.play, timeout_ms: 9000}, expect: {max_latency_ms: 200}}
              browse: {entry: {call: shop.browse, timeout_ms: 9000}}
            scopes: {delays: {fault_kinds: [service-delay], include: ['*:art'], max_faults: 1}}
            services:
              shop: {endpoints: {play: {steps: [{call: art.get, timeout_ms: 900}]}, browse: {steps: [{call: art.get}]}}}
              art: {endpoints: {get: {}}}
            """;

    @TempDir
    Path root;

    @Test
    void findingOfAnotherFlowIsUnknown() {
        Nights nights = new Nights(root);
        Run play = nights.runMesh(MESH, "--flow=play", "--service-delay=250ms");
        Run browse = nights.runMesh(MESH, "--flow=browse", "--service-delay=250ms");

        assertThat(execute("compare", play.path(), browse.path()).out()).contains("1 unknown, 0 resolved", "flow play");
    }

    @Test
    void findingOfAnotherDelayIsUnknownUntilANightHasThatDelay() {
        Nights nights = new Nights(root);
        Run monday = nights.runMesh(MESH, "--flow=play", "--service-delay=250ms");
        Run tuesday = nights.runMesh(MESH, "--flow=play", "--service-delay=5ms", "--baseline", monday.path());
        Run wednesday = nights.runMesh(MESH, "--flow=play", "--service-delay=5ms", "--baseline", tuesday.path());
        String fixed = replaceOnce(MESH, "max_latency_ms: 200", "max_latency_ms: 500");

        assertNight(wednesday, ExitCode.OK, "1 unknown, 0 resolved", "--service-delay 250ms");
        assertNight(
                nights.runMesh(fixed, "--flow=play", "--service-delay=250ms", "--baseline", wednesday.path()),
                ExitCode.OK,
                "0 unknown, 1 resolved");
    }
}
