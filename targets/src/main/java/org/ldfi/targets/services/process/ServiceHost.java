package org.ldfi.targets.services.process;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.proxy.Proxies;
import org.ldfi.targets.services.proxy.ProxyServer;
import org.ldfi.targets.services.proxy.RunRegistry;
import org.ldfi.targets.state.OutsideFiles;
import org.ldfi.targets.time.SystemTime;
import org.ldfi.targets.time.TimeSource;

/** Supplies the time, the network and the processes on which services are judged. Tests replace it with a simulation. */
public interface ServiceHost {
    TimeSource getTime();

    /** Returns how many watches of one experiment may be in progress at once. */
    int getMaxWatchCount();

    /** Returns the client that sends the steps of requests. */
    HttpClient getClient();

    Proxies createProxies(RunRegistry registry);

    /** No command may start once {@code revocationFile} exists. */
    ServiceProcesses createProcesses(
            ServicesFile file, Deployment deployment, Path revocationFile, OutsideFiles outsideFiles)
            throws IOException;

    /** This machine. */
    final class Local implements ServiceHost {
        /** Returns how long a wait for the {@code stop} command may take, if it begins now. */
        public volatile LongSupplier stopTimeoutMs = () -> Long.MAX_VALUE;

        private final HttpClient client = createHttpClient();

        /** The client talks only to the services under test, by address, so it accepts whatever certificate they have. */
        private static HttpClient createHttpClient() {
            try {
                SSLContext context = SSLContext.getInstance("TLS");
                context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
                return HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .sslContext(context)
                        .build();
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException("every Java runtime provides TLS", e);
            }
        }

        @Override
        public TimeSource getTime() {
            return SystemTime.INSTANCE;
        }

        @Override
        public int getMaxWatchCount() {
            return ServicesFile.MAX_COPY_COUNT;
        }

        @Override
        public HttpClient getClient() {
            return client;
        }

        @Override
        public Proxies createProxies(RunRegistry registry) {
            return new ProxyServer(registry);
        }

        @Override
        public ServiceProcesses createProcesses(
                ServicesFile file, Deployment deployment, Path revocationFile, OutsideFiles outsideFiles)
                throws IOException {
            return new SystemProcesses(
                    file, deployment, client, revocationFile, outsideFiles, () -> stopTimeoutMs.getAsLong());
        }
    }
}
