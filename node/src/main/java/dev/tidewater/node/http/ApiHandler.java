package dev.tidewater.node.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_AUTHORITATIVE;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.config.UserError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Checks a call's token and arguments, then answers it or passes it to the leader.
public final class ApiHandler implements HttpHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);
    private static final String BEARER = "Bearer ";

    private final List<Route> routes;
    private final List<String> origins;
    private final Token token;
    private final Supplier<Standing> standing;
    private final ApiClient peers;
    private final Token readOnlyToken;
    private final ApiClient readOnlyPeers;

    public ApiHandler(String name, Config config, Token token, Supplier<Standing> standing, List<Route> routes) {
        this.routes = new ArrayList<>(routes);
        Route leader = new Route(
                "GET",
                ApiClient.LEADER_PATH,
                Route.Access.LEADER,
                Set.of(),
                _ -> Reply.json(Map.of("leader", name, "addresses", config.get(Setting.API)))
                        .withStatus(standing.get() == Standing.LEADS ? HTTP_OK : HTTP_NOT_AUTHORITATIVE));
        this.routes.add(leader.orReadOnly(leader.handler()));
        this.routes.addAll(Dashboard.routes());
        this.origins = config.get(Setting.API).stream().map(Dashboard::originOf).toList();
        this.token = token;
        this.standing = standing;
        this.peers = new ApiClient(config, token, true);
        this.readOnlyToken = token.readOnly();
        this.readOnlyPeers = new ApiClient(config, readOnlyToken, true);
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = answer(exchange);
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", reply.contentType());
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Content-Security-Policy", Dashboard.policy(origins));
            String origin = exchange.getRequestHeaders().getFirst("Origin");
            if (origin != null
                    && origins.contains(origin)
                    && Dashboard.PEER_PATH.equals(exchange.getRequestURI().getPath())) {
                headers.set("Access-Control-Allow-Origin", origin);
            }
            headers.set("Cache-Control", "no-store");
            if (reply.status() == HTTP_UNAUTHORIZED) {
                headers.set("WWW-Authenticate", "Bearer");
            }
            byte[] body = exchange.getRequestMethod().equals("HEAD")
                    ? new byte[0]
                    : reply.body().getBytes(UTF_8);
            exchange.sendResponseHeaders(reply.status(), body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Reply answer(HttpExchange exchange) {
        try {
            return route(exchange);
        } catch (Unavailable e) {
            return Reply.failure(HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
        } catch (UserError | IllegalArgumentException e) {
            return Reply.failure(HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Reply.failure(HTTP_UNAVAILABLE, "The coordinator is stopping.");
        } catch (IOException | RuntimeException e) {
            LOG.error("An API call failed", e);
            return Reply.failure(HTTP_INTERNAL_ERROR, e + ". The coordinator's log has more.");
        }
    }

    private Reply route(HttpExchange exchange) throws InterruptedException, IOException {
        String path = exchange.getRequestURI().getPath();
        List<Route> here =
                routes.stream().filter(route -> route.path().equals(path)).toList();
        Route route = here.stream()
                .filter(each -> each.method().equals(exchange.getRequestMethod()))
                .findFirst()
                .orElse(null);
        boolean isReadOnly = shows(exchange, readOnlyToken);
        if ((route == null || route.access() != Route.Access.OPEN) && !isReadOnly && !shows(exchange, token)) {
            return Reply.failure(HTTP_UNAUTHORIZED, "Send the cluster's token as 'Authorization: Bearer TOKEN'.");
        }
        if (route == null) {
            return here.isEmpty()
                    ? Reply.failure(HTTP_NOT_FOUND, "There is no such endpoint. See docs/http-api.md.")
                    : Reply.failure(HTTP_BAD_METHOD, "Use " + here.getFirst().method() + ".");
        }
        var handler = isReadOnly && route.access() != Route.Access.OPEN ? route.readOnlyHandler() : route.handler();
        if (handler == null) {
            return Reply.failure(
                    HTTP_FORBIDDEN,
                    "This token can only read the status and the metrics. Use the cluster's own token.");
        }
        Request request = Request.parse(route.method(), exchange.getRequestURI());
        if (!route.arguments().containsAll(request.query().keySet())) {
            throw new UserError(path + " takes only these arguments: " + new TreeSet<>(route.arguments()));
        }
        if (hasArgumentsInBody(exchange)) {
            throw new UserError("Put the arguments in the query, not in the body.");
        }
        boolean isForwarded = exchange.getRequestHeaders().containsKey(ApiClient.FORWARDED);
        Standing now = standing.get();
        if (route.access() != Route.Access.LEADER
                || now == Standing.LEADS
                || (now == Standing.IN_DOUBT && isForwarded)) {
            return handler.apply(request);
        }
        if (isForwarded) {
            throw new Unavailable("This coordinator does not lead. Try again.");
        }
        return (isReadOnly ? readOnlyPeers : peers).forward(request);
    }

    private static boolean hasArgumentsInBody(HttpExchange exchange) throws IOException {
        String start = new String(exchange.getRequestBody().readNBytes(16), UTF_8).strip();
        return !start.isEmpty() && !start.equals("{}");
    }

    private static boolean shows(HttpExchange exchange, Token token) {
        String header = exchange.getRequestHeaders().getFirst("Authorization");
        return header != null
                && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                && token.matches(header.substring(BEARER.length()).strip());
    }
}
