package org.ldfi.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Main;
import org.ldfi.cluster.TestCluster;
import org.ldfi.cluster.tls.Credentials;
import org.ldfi.cluster.tls.Role;

@Timeout(600)
class DashboardIT {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";
    private static final String TOKEN = "0123456789abcdef";

    @TempDir
    Path directory;

    private final List<Process> dashboards = new ArrayList<>();
    private TestCluster cluster;

    @BeforeEach
    void createCluster() {
        cluster = new TestCluster(directory.resolve("nodes"));
    }

    @AfterEach
    void stopProcesses() {
        dashboards.forEach(Process::destroyForcibly);
        cluster.close();
    }

    @Test
    void pageFollowsTheHealthTheQueuesAndTheReports() throws Exception {
        cluster.startAll("--coordinators=1", "--workers=1");
        Path mesh = Files.copy(Path.of("examples/example.yaml"), directory.resolve(MARKUP + ".yaml"));
        String endedId = submitCampaign(mesh, "--team=payments");
        runLdfi("wait", endedId, "--cluster", cluster.getRoot()).assertExitCode(ExitCode.FINDINGS);
        URI url = startDashboard();

        try (Browser browser = openBrowser(url)) {
            browser.setWidth(Browser.DESKTOP_WIDTH);
            browser.getDriver().get(url.toString());
            waitForText(browser, "#health", "HEALTHY");
            waitForText(browser, "#ended", "payments", "bugs-found", MARKUP);

            cluster.killNodes(
                    cluster.getDirectory().readConfig().listWorkerNames().get(0));
            String runningId = submitCampaign(mesh, "--team=search");
            waitForText(browser, "#health", "DEGRADED", "Remedy: ");
            waitForText(browser, "#team-search", "Campaign " + runningId, "0 experiments");
            browser.assertReadable();
            assertThat(sendRequest(
                            url, "GET /campaigns/" + runningId + "/report.html", "localhost", formatAuthorization(url)))
                    .contains(" 409 ", "still running");

            browser.clickElement("#ended a");
            waitForText(browser, "#campaign", MARKUP);
            waitForText(browser, "#findings", "drop-response:");
            assertThat(browser.evaluateExpression("document.images.length")).isEqualTo(0L);
            browser.clickElement(".report-link");
            waitForText(browser, "#verdict", "BUGS FOUND");
            assertThat(browser.getDriver().getPageSource()).contains("replay campaign-" + endedId + " ");
            browser.assertNoProblems();

            browser.getDriver().get(url.toString());
            cluster.close();
            waitForText(browser, "#health", "no coordinator leads");
            waitForText(browser, "#no-leader", "Only a leader can list");
            assertThat(sendRequest(
                            url, "GET /campaigns/" + endedId + "/report.html", "localhost", formatAuthorization(url)))
                    .contains(" 503 ", "<h1>No report</h1>", "the overview has the cause");
            dashboards.get(0).destroy();
            waitForText(browser, "#error", "This page is not current");
        }
    }

    @Test
    void campaignWithPartsHasTheVerdictOfTheWholeOnEveryPage() throws Exception {
        cluster.startAll("--coordinators=1", "--workers=1");
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), """
                version: 2
                zones: [a, b, c, d]
                flows:
                  browse: {entry: {call: edge.browse, attempts: 3, retry_on: [unavailable]}}
                  pay: {entry: {call: edge.pay, attempts: 3, retry_on: [unavailable]}}
                scopes:
                  zone-loss: {given: 'zone-outage:b', fault_kinds: [crash]}
                services:
                  edge: {replicas: 4, endpoints: {browse: {}, pay: {steps: [{call: bank.pay}]}}}
                  bank: {replicas: 4, endpoints: {pay: {}}}
                """);
        String id = submitCampaign(mesh, "--scope=zone-loss");
        runLdfi("wait", id, "--cluster", cluster.getRoot()).assertExitCode(ExitCode.FINDINGS);
        URI url = startDashboard();

        try (Browser browser = openBrowser(url)) {
            browser.setWidth(Browser.PHONE_WIDTH);
            browser.getDriver().get(url.toString());
            waitForText(browser, "#ended", "The last 1 of 1", "bugs-found", "2 parts");
            browser.clickElement("#ended a");
            waitForText(browser, "#campaign.bad", "BUGS-FOUND");
            waitForText(browser, "#findings", "zone-outage:b");
            waitForText(browser, "#parts", "browse", "no-bug");
            browser.assertReadable();

            browser.clickElement("#parts tr:first-child .report-link");
            waitForText(browser, "#verdict.bad h1", "BUGS FOUND", "this is browse");
            waitForText(browser, "#campaign-link", "PASS");
            browser.clickElement("#campaign-link a");
            browser.clickElement("#parts tr:last-child .report-link");
            waitForText(browser, "#verdict h1", "this is pay");
            assertThat(browser.getDriver().getPageSource())
                    .contains("replay campaign-" + id + "/parts/pay.zone-loss.zone-outage-b ");
            browser.assertNoProblems();
        }
    }

    @Test
    void serverRefusesOtherMethodsHostsAndTokens() throws IOException {
        cluster.runClusterCommand("init").assertExitCode(ExitCode.OK);
        URI url = startDashboard();
        String authorization = formatAuthorization(url);
        assertThat(sendRequest(url, "GET /", "localhost:1", authorization)).startsWith("HTTP/1.1 200");
        assertThat(sendRequest(url, "GET /", "localhost")).startsWith("HTTP/1.1 401");
        assertThat(sendRequest(url, "GET /", "localhost.test")).startsWith("HTTP/1.1 401");
        assertThat(sendRequest(url, "POST /", "localhost", authorization)).startsWith("HTTP/1.1 405");
        assertThat(sendRequest(url, "GET /cluster.json", "localhost", authorization))
                .startsWith("HTTP/1.1 404");

        URI secureUrl = startDashboard(
                "--tls-certificate=" + getTlsDirectory().resolve("client.crt"),
                "--tls-key=" + getTlsDirectory().resolve("client.key"),
                "--token-file=" + Files.writeString(directory.resolve("token"), TOKEN + "\n"));
        assertThat(secureUrl).hasScheme("https").hasNoUserInfo();
        assertThat(sendRequest(secureUrl, "GET /status.json", "localhost")).startsWith("HTTP/1.1 401");
        assertThat(sendRequest(secureUrl, "GET /", "localhost", formatAuthorization(TOKEN + "0")))
                .startsWith("HTTP/1.1 401");
        assertThat(sendRequest(secureUrl, "GET /", "localhost.test", formatAuthorization(TOKEN)))
                .startsWith("HTTP/1.1 200");
    }

    /** The cluster directory does not exist, so no mistake in a check can start a server. */
    @Test
    void unsafeOrInvalidOptionsAreRefused() throws IOException {
        cluster.runClusterCommand("init").assertExitCode(ExitCode.OK);
        String certificate = "--tls-certificate=" + getTlsDirectory().resolve("client.crt");
        String key = "--tls-key=" + getTlsDirectory().resolve("client.key");
        String token = "--token-file=" + Files.writeString(directory.resolve("token"), TOKEN);

        assertRefusal("not a loopback address", "--bind=0.0.0.0");
        assertRefusal("not a loopback address", "--bind=0.0.0.0", token);
        assertRefusal("not a loopback address", "--bind=0.0.0.0", certificate, key);
        assertRefusal("need each other", certificate);
        assertRefusal("at least 16", "--token-file=" + Files.writeString(directory.resolve("empty"), "\n"));
        assertRefusal(
                "does not belong", certificate, "--tls-key=" + getTlsDirectory().resolve("worker.key"));
        assertRefusal("no unencrypted private key", certificate, "--tls-key=" + directory.resolve("token"));
        assertRefusal("expected 0 to 65535", "--port=65536");
    }

    private void assertRefusal(String expectedMessage, String... options) {
        List<String> arguments = new ArrayList<>(List.of("dashboard", "--cluster=" + directory.resolve("missing")));
        arguments.addAll(List.of(options));
        assertThat(runLdfi(arguments.toArray())
                        .assertExitCode(ExitCode.BAD_INPUT)
                        .err())
                .contains(expectedMessage);
    }

    private Path getTlsDirectory() {
        return cluster.getRoot().resolve("tls");
    }

    private String submitCampaign(Path mesh, String option) {
        CommandResult result = runLdfi("submit", mesh, "--cluster", cluster.getRoot(), "--max-faults=1", option);
        return result.assertExitCode(ExitCode.OK).out().strip();
    }

    private URI startDashboard(String... options) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName(),
                "dashboard",
                "--cluster=" + cluster.getRoot(),
                "--port=0"));
        command.addAll(List.of(options));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        dashboards.add(process);
        URI url = URI.create(process.inputReader(UTF_8).readLine());
        assertThat(url).hasHost("127.0.0.1");
        return url;
    }

    private static void waitForText(Browser browser, String selector, String... texts) {
        Browser.waitUntil(() -> assertThat(String.valueOf(browser.evaluateExpression(
                        "document.querySelector('" + selector + ":not([hidden])')?.textContent")))
                .contains(texts));
    }

    private static Browser openBrowser(URI url) {
        return new Browser(
                "chromium", "data:.*|http://([^/]*@)?" + Pattern.quote(url.getHost() + ":" + url.getPort()) + "/.*");
    }

    private static String formatAuthorization(URI url) {
        return formatAuthorization(url.getUserInfo().split(":", 2)[1]);
    }

    private static String formatAuthorization(String token) {
        return "Authorization: Basic " + Base64.getEncoder().encodeToString(("user:" + token).getBytes(UTF_8));
    }

    /** Uses a socket, because the JDK's clients do not let a caller set the Host header. */
    private String sendRequest(URI url, String methodAndPath, String host, String... headers) throws IOException {
        SocketFactory sockets = url.getScheme().equals("http")
                ? SocketFactory.getDefault()
                : Credentials.load(getTlsDirectory(), Role.CLIENT)
                        .createSslContext(Set.of(Role.CLIENT))
                        .getSocketFactory();
        List<String> lines =
                new ArrayList<>(List.of(methodAndPath + " HTTP/1.1", "Host: " + host, "Connection: close"));
        lines.addAll(List.of(headers));
        try (Socket socket = sockets.createSocket(url.getHost(), url.getPort())) {
            socket.getOutputStream().write((String.join("\r\n", lines) + "\r\n\r\n").getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
