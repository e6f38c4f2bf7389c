package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.http.ApiClient;
import dev.tidewater.node.http.ApiHandler;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.Reply;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.http.Standing;
import dev.tidewater.node.local.Ports;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class OperatorTest {
    @Test
    void aDrainIsNotOverBecauseANewLeaderHasYetToReadTheLanes() {
        Queue<Reply> answers = new ConcurrentLinkedQueue<>(
                List.of(status(true, 72), status(false, 0), status(true, 72), status(true, 0)));
        int port = Ports.free().base();
        Config config = Config.empty().with(Map.of("api", "http://127.0.0.1:" + port, "api-port", "" + port));
        Token token = Token.random();
        Route route = new Route("GET", "/api/status", Route.Access.LEADER, Set.of(), _ -> answers.remove());

        try (var _ =
                ApiServer.start(config, new ApiHandler("c0", config, token, () -> Standing.LEADS, List.of(route)))) {
            assertThat(new Operator(new ApiClient(config, token)).awaitDrained("w0"))
                    .isTrue();
        }

        assertThat(answers).isEmpty();
    }

    private static Reply status(boolean running, int bins) {
        return Reply.json(
                Map.of("running", running, "workers", List.of(Map.of("name", "w0", "bins", bins, "draining", true))));
    }
}
