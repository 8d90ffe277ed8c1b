package org.ldfi.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.apache.commons.text.StringEscapeUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.model.InputException;
import org.ldfi.report.format.DashboardPage;

/** The dashboard's routes and access control. It answers only GET. */
record DashboardServer(Settings settings, DashboardStatus status, DashboardReports reports, PrintWriter err) {
    private static final int THREAD_COUNT = 32;
    private static final Pattern CAMPAIGN_PATH =
            Pattern.compile("/campaigns/(\\d{1,18})/(status\\.json|report\\.html)");
    private static final String ERROR_PAGE = """
            <!DOCTYPE html>
            <html lang="en">
            <meta charset="utf-8">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <meta name="color-scheme" content="light dark">
            <title>ldfi dashboard</title>
            <link rel="icon" href="data:,">
            <body style="font: 16px/1.5 system-ui, sans-serif; margin: 24px; overflow-wrap: anywhere">
            <h1>No report</h1>
            <p>%s</p>
            <p><a href="../../">Open the overview</a></p>
            """;

    record Settings(InetSocketAddress address, @Nullable SSLContext sslContext, String token) {}

    private record Response(int code, String mediaType, String body) {
        static Response ofError(int code, String message) {
            return new Response(code, "text/plain", message);
        }

        /** Returns an error as a page, for a browser that has followed a link. */
        Response toPage() {
            return code == HttpURLConnection.HTTP_OK
                    ? this
                    : new Response(code, "text/html", ERROR_PAGE.formatted(StringEscapeUtils.escapeHtml4(body)));
        }

        static Response ofContent(String mediaType, String body) {
            return new Response(HttpURLConnection.HTTP_OK, mediaType, body);
        }
    }

    /** Serves requests until the process ends, and returns the URL of the page. */
    String start(boolean showsToken) throws IOException {
        String page = DashboardPage.renderPage();
        HttpServer server = bindServer();
        server.setExecutor(Executors.newFixedThreadPool(THREAD_COUNT));
        HttpContext context = server.createContext("/", exchange -> {
            Response response = handleRequest(exchange, page);
            sendResponse(
                    exchange,
                    exchange.getRequestURI().getPath().endsWith("/report.html") ? response.toPage() : response);
        });
        context.setAuthenticator(new BasicAuthenticator("ldfi dashboard") {
            @Override
            public boolean checkCredentials(String userName, String password) {
                return MessageDigest.isEqual(
                        password.getBytes(UTF_8), settings.token().getBytes(UTF_8));
            }
        });
        server.start();
        String userInfo = showsToken ? "ldfi:" + settings.token() + "@" : "";
        String host = settings.address().getAddress().getHostAddress();
        return (settings.sslContext() == null ? "http://" : "https://") + userInfo
                + (host.contains(":") ? "[" + host + "]" : host) + ":"
                + server.getAddress().getPort() + "/";
    }

    private HttpServer bindServer() {
        // A client that never completes its request would otherwise hold a thread.
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        try {
            SSLContext sslContext = settings.sslContext();
            if (sslContext == null) {
                return HttpServer.create(settings.address(), 0);
            }
            HttpsServer server = HttpsServer.create(settings.address(), 0);
            server.setHttpsConfigurator(new HttpsConfigurator(sslContext));
            return server;
        } catch (IOException e) {
            throw new InputException("cannot listen on " + settings.address() + ": " + e.getMessage(), e);
        }
    }

    private Response handleRequest(HttpExchange exchange, String page) {
        if (!exchange.getRequestMethod().equals("GET")) {
            exchange.getResponseHeaders().set("Allow", "GET");
            return Response.ofError(HttpURLConnection.HTTP_BAD_METHOD, "the dashboard is read-only");
        }
        try {
            return routeRequest(exchange.getRequestURI().getPath(), page);
        } catch (InputException e) {
            return Response.ofError(HttpURLConnection.HTTP_NOT_FOUND, String.valueOf(e.getMessage()));
        } catch (IncompleteException e) {
            return Response.ofError(HttpURLConnection.HTTP_CONFLICT, String.valueOf(e.getMessage()));
        } catch (UnavailableException e) {
            return Response.ofError(
                    HttpURLConnection.HTTP_UNAVAILABLE, "the coordinator is unavailable: " + e.getMessage());
        } catch (IOException | RuntimeException e) {
            e.printStackTrace(err);
            return Response.ofError(
                    HttpURLConnection.HTTP_INTERNAL_ERROR, "internal error; see the dashboard's standard error");
        }
    }

    private Response routeRequest(String path, String page) throws IOException {
        Matcher matcher = CAMPAIGN_PATH.matcher(path);
        if (matcher.matches()) {
            long campaignId = Long.parseLong(matcher.group(1));
            status.checkLeader();
            return matcher.group(2).equals("status.json")
                    ? Response.ofContent("application/json", status.fetchCampaign(campaignId))
                    : Response.ofContent("text/html", reports.renderReport(campaignId));
        }
        return switch (path) {
            case "/" -> Response.ofContent("text/html", page);
            case "/status.json" -> Response.ofContent("application/json", status.fetchOverview());
            default -> Response.ofError(HttpURLConnection.HTTP_NOT_FOUND, "no such page");
        };
    }

    private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
        try (exchange) {
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", response.mediaType() + "; charset=utf-8");
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Content-Security-Policy", "frame-ancestors 'none'");
            headers.set("Cache-Control", "no-store");
            if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.sendResponseHeaders(response.code(), -1);
                return;
            }
            byte[] body = response.body().getBytes(UTF_8);
            exchange.sendResponseHeaders(response.code(), body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
