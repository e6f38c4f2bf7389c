package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.logbook.Loss;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.http.ApiClient;
import dev.tidewater.node.http.ApiHandler;
import dev.tidewater.node.http.ApiServer;
import dev.tidewater.node.http.Reply;
import dev.tidewater.node.http.Request;
import dev.tidewater.node.http.Route;
import dev.tidewater.node.http.Standing;
import dev.tidewater.node.local.Ports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class OperatorTest {
    @Test
    void aDrainIsNotOverBecauseANewLeaderHasYetToReadTheLanes() {
        Queue<Reply> answers = new ConcurrentLinkedQueue<>(
                List.of(status(true, 72), status(false, 0), status(true, 72), status(true, 0)));
        Route route = new Route("GET", "/api/status", Route.Access.LEADER, Set.of(), _ -> answers.remove());

        operate(
                List.of(route),
                operator -> assertThat(operator.awaitDrained("w0")).isTrue());

        assertThat(answers).isEmpty();
    }

    @Test
    void anAcceptanceIsRepeatedUntilItIsAnsweredOrRefused() {
        Loss earlier = new Loss("in", 0, 1, 1, 2L, "earlier", null);
        Loss open = new Loss("in", 0, 5, 3, null, "later", null);
        Loss accepted = new Loss("in", 0, 5, 3, 4L, "later", null);
        Queue<Reply> answers = new ConcurrentLinkedQueue<>(List.of(
                Reply.failure(503, "too slow"),
                Reply.failure(503, "too slow"),
                Reply.failure(503, "deposed"),
                Reply.json(List.of(earlier, accepted)),
                Reply.failure(400, "no point")));
        List<Request> calls = new CopyOnWriteArrayList<>();
        List<String> delays = new ArrayList<>();
        Route list =
                new Route("GET", "/api/losses", Route.Access.LEADER, Set.of(), _ -> Reply.json(List.of(earlier, open)));
        Route accept =
                new Route("POST", "/api/losses/accept", Route.Access.LEADER, Set.of("keepState", "after"), call -> {
                    calls.add(call);
                    return answers.remove();
                });

        operate(List.of(list, accept), operator -> {
            assertThat(operator.acceptLosses(false, null, null, delays::add)).containsExactly(earlier, accepted);
            assertThatThrownBy(() -> operator.acceptLosses(false, null, null, delays::add))
                    .hasMessage("no point");
        });

        assertThat(delays).containsExactly("too slow", "deposed");
        assertThat(calls).hasSize(5).allSatisfy(call -> assertThat(call.query()).containsEntry("after", "1"));
    }

    @Test
    void aRollingRestartWaitsUntilEachWorkerHasItsBinsAndStandbysAgain() {
        Queue<Reply> answers = new ConcurrentLinkedQueue<>(List.of(pair(4, 0), pair(4, 0)));
        List<String> restarted = new CopyOnWriteArrayList<>();
        Route status = new Route("GET", "/api/status", Route.Access.LEADER, Set.of(), _ -> answers.remove());
        Consumer<String> restart = worker -> {
            assertThat(answers).isEmpty();
            restarted.add(worker);
            answers.addAll(
                    worker.equals("w0")
                            ? List.of(pair(0, 0), pair(4, 2), pair(4, 0), pair(4, 0))
                            : List.of(pair(4, 0)));
        };

        operate(
                List.of(status, owners(restarted::size), plans(List.of())),
                operator -> new RollingRestart(operator, restart, Duration.ofMinutes(10), _ -> {}).run(List.of()));

        assertThat(restarted).containsExactly("w0", "w1");
        assertThat(answers).isEmpty();
    }

    @Test
    void aRollingRestartEndsAtAnUnknownWorkerAndAtOneThatWasNotRestarted() {
        Route status = new Route("GET", "/api/status", Route.Access.LEADER, Set.of(), _ -> pair(4, 0));
        List<String> restarted = new ArrayList<>();

        operate(List.of(status, owners(() -> 0), plans(List.of())), operator -> {
            RollingRestart rolling = new RollingRestart(operator, restarted::add, Duration.ZERO, _ -> {});
            assertThatThrownBy(() -> rolling.run(List.of("w1", "w7"))).hasMessageContaining("No worker named 'w7'");
            assertThatThrownBy(() -> rolling.run(List.of()))
                    .hasMessageContaining("w0 is still the same process")
                    .hasMessageEndingWith("w0 w1");
        });

        assertThat(restarted).containsExactly("w0");
    }

    @Test
    void aRollingRestartKnowsAWorkerWithoutBinsByItsWritersAndPassesOverOtherPlans() {
        Queue<Integer> writers = new ConcurrentLinkedQueue<>(List.of(1, 1, 1, 1, 2));
        Route status = new Route("GET", "/api/status", Route.Access.LEADER, Set.of(), _ -> {
            Map<String, ?> worker = Map.of("name", "w9", "alive", true, "writers", List.of(writers.remove()));
            return Reply.json(Map.of("running", true, "movesPending", 3, "workers", List.of(worker)));
        });
        Route plans = plans(List.of(Map.of("kind", "MOVE", "subject", "w9", "state", "RUNNING", "stepsPending", 3)));

        operate(
                List.of(status, owners(() -> 0), plans),
                operator -> new RollingRestart(operator, _ -> {}, Duration.ofMinutes(10), _ -> {}).run(List.of()));

        assertThat(writers).isEmpty();
    }

    private static Route plans(List<Map<String, ?>> plans) {
        return new Route("GET", "/api/plans", Route.Access.LEADER, Set.of(), _ -> Reply.json(plans));
    }

    private static Route owners(IntSupplier writer) {
        return new Route(
                "GET",
                "/api/owners",
                Route.Access.LEADER,
                Set.of("history"),
                _ -> Reply.json(List.of(
                        Map.of("worker", "w0", "writer", writer.getAsInt()),
                        Map.of("worker", "w1", "writer", writer.getAsInt()))));
    }

    private static Reply pair(int binsOfFirst, int binsWithoutStandby) {
        List<Map<String, ?>> workers = List.of(
                Map.of("name", "w0", "alive", true, "bins", binsOfFirst),
                Map.of("name", "w1", "alive", true, "bins", 4));
        return Reply.json(
                Map.of("running", true, "bins", 8, "binsWithoutStandby", binsWithoutStandby, "workers", workers));
    }

    private static void operate(List<Route> routes, Consumer<Operator> commands) {
        int port = Ports.free().base();
        Config config = Config.empty().with(Map.of("api", "http://127.0.0.1:" + port, "api-port", "" + port));
        Token token = Token.random();
        try (var _ = ApiServer.start(config, new ApiHandler("c0", config, token, () -> Standing.LEADS, routes))) {
            commands.accept(new Operator(new ApiClient(config, token)));
        }
    }

    private static Reply status(boolean running, int bins) {
        return Reply.json(
                Map.of("running", running, "workers", List.of(Map.of("name", "w0", "bins", bins, "draining", true))));
    }
}
