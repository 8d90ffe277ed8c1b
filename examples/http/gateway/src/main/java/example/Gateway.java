package example;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.github.resilience4j.retry.Retry;
import io.github.resilience4j.retry.RetryConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Starts a playback. The license is required; billing, ratings and artwork may degrade. */
public final class Gateway {
    private static final Duration LEAF_TIMEOUT = Duration.ofSeconds(1);

    /** Longer than two attempts of the service that it calls. */
    private static final Duration NESTED_TIMEOUT = Duration.ofMillis(3500);

    private final boolean isFixed;
    private final String[] licenseUrls = System.getenv("LICENSE_URLS").split(",");
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Retry licenseRetry = Retry.of(
            "license",
            RetryConfig.custom()
                    .maxAttempts(3)
                    .waitDuration(Duration.ofMillis(10))
                    .build());

    /** A response with a status other than 200. */
    private static final class StatusException extends IOException {
        StatusException(int status) {
            super("status " + status);
        }
    }

    private Gateway(boolean isFixed) {
        this.isFixed = isFixed;
    }

    public static void main(String[] arguments) throws IOException {
        Gateway gateway = new Gateway(List.of(arguments).contains("--fixed"));
        int port = Integer.parseInt(System.getenv("PORT"));
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 128);
        server.createContext("/play", gateway::handlePlay);
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
    }

    private void handlePlay(HttpExchange exchange) throws IOException {
        String orderQuery = exchange.getRequestURI().getRawQuery();
        List<Callable<String>> calls =
                List.of(this::acquireLicense, () -> chargeOrder(orderQuery), this::getRatings, this::getArtwork);
        int status = 200;
        List<String> lines = new ArrayList<>();
        for (Future<String> call : calls.stream().map(executor::submit).toList()) {
            try {
                lines.add(call.get());
            } catch (ExecutionException | InterruptedException e) {
                status = 500;
                lines.add(e.toString());
            }
        }
        byte[] body = String.join("\n", lines).getBytes(StandardCharsets.UTF_8);
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private String acquireLicense() throws Exception {
        if (isFixed) {
            AtomicInteger replicaIndex = new AtomicInteger();
            return licenseRetry.executeCallable(
                    () -> sendPost(licenseUrls[replicaIndex.getAndIncrement()] + "/acquire", LEAF_TIMEOUT));
        }
        // DEFECT: the replica is chosen outside the retry, so every attempt returns to the same one.
        String url = licenseUrls[0] + "/acquire";
        return licenseRetry.executeCallable(() -> sendPost(url, LEAF_TIMEOUT));
    }

    private String chargeOrder(String orderQuery) throws InterruptedException {
        try {
            return sendPost(System.getenv("BILLING_BALANCER_URL") + "/charge?" + orderQuery, NESTED_TIMEOUT);
        } catch (IOException e) {
            return "charge deferred";
        }
    }

    private String getRatings() throws IOException, InterruptedException {
        try {
            return sendPost(System.getenv("RATINGS_URL") + "/lookup", LEAF_TIMEOUT);
        } catch (HttpTimeoutException | StatusException e) {
            return "no ratings";
        } catch (IOException e) {
            if (isFixed) {
                return "no ratings";
            }
            // DEFECT: the fallback covers timeouts and error statuses, but not a refused or reset connection.
            throw e;
        }
    }

    private String getArtwork() throws InterruptedException {
        try {
            return sendPost(System.getenv("ARTWORK_URL") + "/render", NESTED_TIMEOUT);
        } catch (IOException e) {
            return "no artwork";
        }
    }

    private String sendPost(String url, Duration timeout) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                .timeout(timeout)
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() != 200) {
            throw new StatusException(response.statusCode());
        }
        return response.body();
    }
}
