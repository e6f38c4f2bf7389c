package dev.tidewater.tools.verify;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.testkit.Decisions;
import java.util.Collection;
import java.util.stream.Stream;

/// Gives the reference the cluster's decisions to reject inputs, which are in the lanes' ledgers.
final class RecordedDecisions {
    private RecordedDecisions() {}

    /// Those made so far. It looks for more whenever an input fails in a way that takes a decision.
    static Decisions of(Scope scope, Collection<LaneId> lanes) {
        Ledgers ledgers = new Ledgers(scope.layout(), scope.logs());
        Decisions decisions = new Decisions(known -> lanes.forEach(lane -> add(lane, ledgers.history(lane), known)));
        for (LaneId lane : lanes) {
            History history = ledgers.history(lane);
            add(lane, history, decisions);
            scope.firstDecisions()
                    .put(lane, rejections(history).map(Rejection::input).collect(toSet()));
        }
        return decisions;
    }

    /// Whether a lane has decided to reject an input since its reference began.
    static boolean haveGrown(Scope scope) {
        Ledgers ledgers = new Ledgers(scope.layout(), scope.logs());
        return scope.firstDecisions().entrySet().stream()
                .anyMatch(lane -> rejections(ledgers.history(lane.getKey()))
                        .anyMatch(each -> !lane.getValue().contains(each.input())));
    }

    private static void add(LaneId lane, History history, Decisions into) {
        history.retryLimits().forEach((input, time) -> into.allow(lane.stage(), input, time));
        rejections(history).forEach(each -> into.add(lane.stage(), each.input(), each.reason()));
    }

    /// An acceptance of losses can bring decisions that have no record of their own.
    private static Stream<Rejection> rejections(History history) {
        return Stream.concat(history.rejections().stream(), history.ledger().rejections().kept().stream());
    }
}
