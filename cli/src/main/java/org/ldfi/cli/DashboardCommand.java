package org.ldfi.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.ldfi.cluster.tls.ServerCertificate;
import org.ldfi.model.InputException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "dashboard", description = "Serve a read-only page with a cluster's health, campaigns and reports.")
final class DashboardCommand extends Subcommand {
    private static final int MIN_TOKEN_LENGTH = 16;
    private static final int MAX_PORT = 65_535;

    @Mixin
    private ClusterOption clusterOption;

    @Option(
            names = "--bind",
            paramLabel = "ADDRESS",
            description = "The address to listen on. Default: loopback. Any other needs TLS and --token-file.")
    private InetAddress address = InetAddress.getLoopbackAddress();

    @Option(names = "--port", paramLabel = "N", description = "0 selects a free port. Default: 8470.")
    private int port = 8470;

    @Option(names = "--tls-certificate", paramLabel = "FILE", description = "The server's certificate chain, as PEM.")
    private @Nullable Path certificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "The certificate's private key, as PEM.")
    private @Nullable Path keyFile;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description =
                    "A file with the token that a browser must give as its password, with any user name. Default: a random token, in the printed URL.")
    private @Nullable Path tokenFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkOptions();
        DashboardServer.Settings settings = new DashboardServer.Settings(
                new InetSocketAddress(address, port),
                certificateFile == null || keyFile == null
                        ? null
                        : new ServerCertificate(certificateFile, keyFile).createSslContext(),
                tokenFile == null ? UUID.randomUUID().toString() : readToken(tokenFile));
        DashboardServer server = new DashboardServer(
                settings,
                new DashboardStatus(clusterOption::openConnection),
                new DashboardReports(clusterOption::openConnection),
                getErr());
        getOut().println(server.start(tokenFile == null));
        getErr().println("The dashboard runs until you press Ctrl-C.");
        new CountDownLatch(1).await();
        return ExitCode.OK;
    }

    private void checkOptions() {
        if (port < 0 || port > MAX_PORT) {
            throw new InputException("--port is " + port + "; expected 0 to " + MAX_PORT);
        }
        if ((certificateFile == null) != (keyFile == null)) {
            throw new InputException("--tls-certificate and --tls-key need each other");
        }
        if (!address.isLoopbackAddress() && (certificateFile == null || tokenFile == null)) {
            throw new InputException("--bind " + address.getHostAddress()
                    + " is not a loopback address, so it needs --tls-certificate, --tls-key and --token-file");
        }
    }

    private static String readToken(Path file) {
        String token;
        try {
            token = Files.readString(file).strip();
        } catch (IOException e) {
            throw new InputException(file + ": cannot read the token: " + e, e);
        }
        if (token.length() < MIN_TOKEN_LENGTH || !token.matches("\\p{Graph}+")) {
            throw new InputException(file + ": expected a token of at least " + MIN_TOKEN_LENGTH
                    + " ASCII characters without whitespace; 'openssl rand -hex 24' prints one");
        }
        return token;
    }
}
