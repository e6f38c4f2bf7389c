package dev.tidewater.core.coordinator.lanes;

import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.runtime.StuckPolicy;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.StuckInput;
import dev.tidewater.core.ledger.StuckInput.Phase;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.internal.guard.Hang;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Shows the lanes' stuck inputs, and records the orders to skip or retry them. Their owners carry those out.
public final class ParkedBins {
    private static final Duration LEAST_LIMIT = Duration.ofSeconds(1);
    private static final Duration MOST_LIMIT = Duration.ofDays(1);

    private record Found(Lane lane, StuckInput input, StuckView view) {}

    private record Order(List<Found> inputs, CompletableFuture<List<StuckView>> answer) {}

    private final Layout layout;
    private final Collection<Lane> lanes;
    private final StuckPolicy policy;
    private final List<Order> unread = new ArrayList<>();

    public ParkedBins(Layout layout, Collection<Lane> lanes, StuckPolicy policy) {
        this.layout = layout;
        this.lanes = lanes;
        this.policy = policy;
    }

    /// Earliest first.
    public List<StuckView> views() {
        return all().map(Found::view).toList();
    }

    private Stream<Found> all() {
        return lanes.stream()
                .filter(lane -> !lane.ledger().stuck().isEmpty())
                .flatMap(lane -> lane.ledger()
                        .stuck()
                        .open()
                        .map(input -> new Found(lane, input, StuckView.of(layout, lane.id(), input))))
                .sorted(Comparator.comparingLong(found -> found.view().timeMs()));
    }

    /// Has parked inputs rejected, and answers with those.
    ///
    /// @param ids of their [StuckView]s
    public CompletableFuture<List<StuckView>> skip(List<String> ids) {
        List<Found> chosen = choose(ids);
        for (Found found : chosen) {
            if (found.input().phase() == Phase.DUE) {
                throw invalid("input %s is still being tried; wait until it is parked"
                        .formatted(found.view().id()));
            }
            if (found.input().phase().isCountedOn()) {
                throw invalid("input %s cannot be skipped: %s"
                        .formatted(found.view().id(), found.view().problem()));
            }
        }
        chosen.forEach(found -> found.lane().skip(found.input().id(), false));
        return answer(chosen);
    }

    /// A bin whose output counts on a skipped input. The bin had not applied that before this offset of its lane.
    public record Forced(LaneId lane, int bin, long offset) {}

    /// Has inputs rejected although output counts on them, which takes effect once that output has been given up.
    ///
    /// @param giveUp begins that, or refuses it
    public <T> T force(List<String> ids, Function<List<Forced>, T> giveUp) {
        List<Found> chosen = choose(ids);
        for (Found found : chosen) {
            if (found.view().state() != StuckView.State.COUNTED_ON) {
                throw invalid("no output is known to count on input %s; skip it without --force"
                        .formatted(found.view().id()));
            }
        }
        T answer = giveUp.apply(chosen.stream().map(ParkedBins::forced).toList());
        chosen.forEach(found -> found.lane().skip(found.input().id(), true));
        return answer;
    }

    private static Forced forced(Found found) {
        StuckInput input = found.input();
        long checkpointed = found.lane().ledger().status(input.bin()).kept().stream()
                .filter(checkpoint -> checkpoint.timeMs() < input.id().timeMs())
                .mapToLong(Checkpoint::offset)
                .max()
                .orElse(0);
        HungCall.Name name = input.call().name();
        return new Forced(found.lane().id(), input.bin(), Math.max(checkpointed, name == null ? 0 : name.arrival()));
    }

    /// Has stuck inputs tried once more, and answers with those.
    ///
    /// @param limit null for the time that each had last
    public CompletableFuture<List<StuckView>> retry(List<String> ids, @Nullable Duration limit) {
        if (limit != null && (limit.compareTo(LEAST_LIMIT) < 0 || limit.compareTo(MOST_LIMIT) > 0)) {
            throw invalid("the limit must be between 1s and 1d");
        }
        List<Found> chosen = choose(ids);
        chosen.forEach(found -> found.lane()
                .retry(found.input().id(), limit == null ? found.input().limitMs() : limit.toMillis()));
        return answer(chosen);
    }

    private List<Found> choose(List<String> ids) {
        if (!lanes.stream().allMatch(Lane::isOpen)) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER, "the ledgers have not been read yet; try again shortly");
        }
        return ids.stream().distinct().map(this::find).toList();
    }

    private Found find(String id) {
        return all().filter(found -> found.view().id().equals(id))
                .findFirst()
                .orElseThrow(() -> new RefusedException(
                        RefusedException.Kind.NOT_FOUND,
                        "no stuck input has the id '" + id + "'; `tidewater status` lists them"));
    }

    private static RefusedException invalid(String message) {
        return new RefusedException(RefusedException.Kind.INVALID, message);
    }

    private CompletableFuture<List<StuckView>> answer(List<Found> chosen) {
        unread.add(new Order(chosen, new CompletableFuture<>()));
        return unread.getLast().answer();
    }

    /// Answers the orders that have been read back, and gives those of the [StuckPolicy].
    public void review() {
        for (Order order : List.copyOf(unread)) {
            if (order.inputs().stream().map(Found::lane).allMatch(Lane::isQuiet)) {
                unread.remove(order);
                order.answer().complete(order.inputs().stream().map(Found::view).toList());
            }
        }
        if (policy == StuckPolicy.SKIP) {
            for (Found found : all().toList()) {
                if (found.input().phase() == Phase.PARKED
                        && !Hang.mayBeHeldUp(found.input().call().hang().why())
                        && found.lane().isSettled()) {
                    found.lane().skip(found.input().id(), false);
                }
            }
        }
    }

    public void close() {
        unread.forEach(order -> order.answer().completeExceptionally(RefusedException.unconfirmed()));
        unread.clear();
    }
}
