package dev.tidewater.core.coordinator.view;

import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.Rejections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/// The inputs that were rejected because the job's code failed with an error, or had to be stopped.
///
/// @param total since the job was created
/// @param latest newest first
public record RejectedView(long total, List<Input> latest) {
    public static final RejectedView NONE = new RejectedView(0, List.of());

    private static final int SHOWN = 10;

    /// One of them.
    ///
    /// @param input which event, timer or exchange record it is, with the offset of any event that it comes from
    /// @param timeMs its logical time
    /// @param stack the innermost frames
    public record Input(String key, String input, long timeMs, String reason, List<String> stack) {}

    /// Sums up the lanes' ledgers.
    public static RejectedView of(List<Rejections> lanes) {
        return new RejectedView(
                lanes.stream().mapToLong(Rejections::total).sum(),
                lanes.stream()
                        .flatMap(lane -> lane.latest().stream())
                        .map(RejectedView::show)
                        .sorted(Comparator.comparingLong(Input::timeMs).reversed())
                        .limit(SHOWN)
                        .toList());
    }

    private static Input show(Rejection rejection) {
        return new Input(
                rejection.key(),
                rejection.what(),
                rejection.input().timeMs(),
                rejection.reason(),
                Objects.requireNonNullElse(rejection.stack(), "").lines().toList());
    }
}
