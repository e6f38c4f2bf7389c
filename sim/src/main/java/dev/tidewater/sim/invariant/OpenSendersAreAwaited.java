package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.RelayHeader;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/// An owner rejects an input only once no earlier owner of the bin can add to an exchange: each has said that its
/// records are acknowledged, or is fenced at those brokers. One that has said so sends the exchanges no more, and a
/// leader relays only repeats of what it has appended itself. Until then the owner sends nothing there itself, unless
/// it has stood by.
///
/// It keeps its own list of those owners, and asks the brokers about fences, whatever the ledger concludes.
public final class OpenSendersAreAwaited implements Invariant {
    private record Sender(Bin bin, int generation) {}

    private record Sent(LaneId exchange, OutputPosition position, ByteBuffer key, ByteBuffer value) {}

    private final boolean hasStandbys;
    private final Layout layout;
    private final Brokers brokers;
    private final Ledgers ledgers;
    private final LongFunction<Layout> layoutOfWriter;

    /// The tenures that have been their bin's head, and have not delivered.
    private final Map<Bin, Set<Tenure>> undelivered = new HashMap<>();

    private final Set<Sender> delivered = new HashSet<>();

    /// What owners have appended themselves.
    private final Set<Sent> appended = new HashSet<>();

    public OpenSendersAreAwaited(
            Layout layout, Brokers brokers, Ledgers ledgers, LongFunction<Layout> layoutOfWriter, boolean hasStandbys) {
        this.hasStandbys = hasStandbys;
        this.layout = layout;
        this.brokers = brokers;
        this.ledgers = ledgers;
        this.layoutOfWriter = layoutOfWriter;
        layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() == Stage.Kind.EXCHANGE)
                .forEach(lane -> brokers.partition(layout.stage(lane.stage()).partition(lane.index()))
                        .observe(stored -> onExchanged(lane, stored)));
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        switch (record) {
            case LedgerRecord.Released released
            when !released.sinksOnly() -> deliver(lane, bins, released.generation());
            case LedgerRecord.Delivered done -> deliver(lane, bins, done.generation());
            case LedgerRecord.Rejected rejected ->
                requireAlone(
                        new Sender(new Bin(lane, rejected.rejection().bin()), rejected.generation()),
                        "rejects an input");
            case LedgerRecord.Drifted drifted ->
                throw broken(new Bin(lane, drifted.bin()) + " has drifted, though the job is deterministic");
            default -> {}
        }
        for (int index : bins.toArray()) {
            Tenure head = ledgers.of(lane).status(index).head();
            if (head != null) {
                tenuresOf(new Bin(lane, index)).add(head);
            }
        }
    }

    private void deliver(LaneId lane, BinSet bins, int generation) {
        for (int index : bins.toArray()) {
            Bin bin = new Bin(lane, index);
            tenuresOf(bin).removeIf(tenure -> tenure.generation() == generation);
            delivered.add(new Sender(bin, generation));
        }
    }

    private void onExchanged(LaneId exchange, Stored stored) {
        byte[] header = stored.payload().headers().get(OutputPosition.HEADER);
        if (header == null || stored.producer() == Stored.OUTSIDER) {
            return;
        }
        OutputPosition.forEachIn(Slice.of(header), at -> {
            int binsPerLane = layout.stage(at.stage()).binsPerLane();
            Sender sender = new Sender(
                    new Bin(new LaneId(at.stage(), at.bin() / binsPerLane), at.bin() % binsPerLane), at.generation());
            Sent sent = new Sent(
                    exchange,
                    at,
                    wrap(stored.payload().key()),
                    wrap(stored.payload().value()));
            boolean isRelayed = stored.payload().headers().containsKey(RelayHeader.NAME);
            if (delivered.contains(sender) && !(isRelayed && appended.contains(sent))) {
                throw broken(sender + " sends to an exchange after it has called all its records acknowledged");
            }
            if (!isRelayed) {
                appended.add(sent);
            }
            if (!hasStandbys) {
                requireAlone(sender, "sends to an exchange");
            }
        });
    }

    private static ByteBuffer wrap(byte @Nullable [] bytes) {
        return ByteBuffer.wrap(Objects.requireNonNullElse(bytes, new byte[0]));
    }

    private void requireAlone(Sender sender, String deed) {
        Set<Tenure> others = tenuresOf(sender.bin());
        others.removeIf(other -> other.generation() < sender.generation() && isFenced(other, sender.bin()));
        for (Tenure other : others) {
            if (other.generation() < sender.generation()) {
                throw broken(sender + " " + deed + " while " + other + " can still send there");
            }
        }
    }

    private boolean isFenced(Tenure tenure, Bin bin) {
        long writer = tenure.writer().id();
        return layoutOfWriter.apply(writer).exchangesFedBy(bin.lane().stage()).stream()
                .allMatch(exchange -> brokers.partition(exchange).wasFenced(writer));
    }

    private Set<Tenure> tenuresOf(Bin bin) {
        return undelivered.computeIfAbsent(bin, _ -> new LinkedHashSet<>());
    }
}
