package dev.tidewater.node.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.WorkerMessage.Frontier;
import dev.tidewater.core.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/// A writer's output to one exchange lane. It goes to the lane's readers at once, and stays on the heap until every
/// checkpoint that the lane's ledger keeps has it. Only then may the sender's own checkpoint be published.
final class Backup implements Appender {
    record Subscriber(Wire wire, long number) {}

    private final Appender lane;
    private final LedgerReader ledger;
    private final ArrayDeque<Item> kept = new ArrayDeque<>();
    private final List<Subscriber> subscribers = new ArrayList<>();
    private long appended;
    /// No kept checkpoint needs a record from before this time.
    private long neededMs;

    Backup(Appender lane, LedgerReader ledger) {
        this.lane = lane;
        this.ledger = ledger;
    }

    /// A handoff record still goes to Kafka, where no worker reads it. So that handoff falls back to its time limit.
    @Override
    public void append(Slice key, Slice value, Header... headers) {
        if (headers.length > 0) {
            lane.append(key, value, headers);
            return;
        }
        Item item = Item.of(key, value);
        kept.add(item);
        appended++;
        subscribers.forEach(subscriber -> send(subscriber, item));
    }

    private static void send(Subscriber to, Item item) {
        to.wire.send(Wire.RECORD, to.number, out -> {
            ByteReader.putSized(out, item.key());
            ByteReader.putSized(out, item.value());
        });
    }

    /// A frontier follows its records in each connection, so it waits for no acknowledgement.
    void announce(Frontier frontier) {
        Slice bins = Slice.of(frontier.bins().toString().getBytes(UTF_8));
        for (Subscriber to : subscribers) {
            to.wire.send(Wire.FRONTIER, to.number, out -> {
                out.putVarint(frontier.lane().stage());
                out.putVarint(frontier.lane().index());
                out.putVarint(frontier.timeMs());
                ByteReader.putSized(out, bins);
            });
        }
    }

    /// A reader from before the kept checkpoints gets nothing, and so stops instead of missing records.
    void subscribe(Subscriber subscriber, long fromMs) {
        if (fromMs >= neededMs) {
            subscribers.add(subscriber);
            kept.stream().filter(item -> item.timestampMs() >= fromMs).forEach(item -> send(subscriber, item));
        }
    }

    void cancel(Subscriber subscriber) {
        subscribers.remove(subscriber);
    }

    void tend() {
        subscribers.removeIf(subscriber -> !subscriber.wire.channel.isOpen());
        boolean news = false;
        while (ledger.next() != null) {
            news = true;
        }
        if (news) {
            neededMs = Item.timeAt(ledger.ledger().neededOffset());
        }
        while (!kept.isEmpty() && kept.getFirst().timestampMs() < neededMs) {
            kept.removeFirst();
        }
    }

    @Override
    public long appended() {
        return appended;
    }

    @Override
    public long acknowledged() {
        return appended;
    }

    @Override
    public long durable() {
        return appended - kept.size();
    }

    /// There is no back-pressure: a receiver that stops checkpointing fills its senders' heaps.
    @Override
    public long backlogBytes() {
        return 0;
    }
}
