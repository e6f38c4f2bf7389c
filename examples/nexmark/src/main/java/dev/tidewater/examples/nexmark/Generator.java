package dev.tidewater.examples.nexmark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.tidewater.examples.nexmark.proto.Auction;
import dev.tidewater.examples.nexmark.proto.Bid;
import dev.tidewater.examples.nexmark.proto.Event;
import dev.tidewater.examples.nexmark.proto.Person;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.SplittableRandom;

/// Makes an auction site's events from a seed. Of every 50, one is a person, 3 are auctions and 46 are bids. Half of
/// the bids go to one hot auction, and three quarters of the auctions to one hot seller; both move on every 100 ids.
public final class Generator {
    private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
    private static final List<String> CHANNELS = List.of("Apple", "Google", "Facebook", "Baidu", "Mail", "Blog");
    private static final long MOST_LATE_MS = 4_000;
    private static final int HOT_SPAN = 100;

    private final SplittableRandom random;
    private long events;
    private long people;
    private long auctions;

    public Generator(long seed) {
        random = new SplittableRandom(seed);
    }

    /// The number whose decimal digits are an event's key.
    public static long keyOf(Event event) {
        return switch (event.getKindCase()) {
            case PERSON -> event.getPerson().getId();
            case AUCTION -> event.getAuction().getId();
            case BID -> event.getBid().getAuction();
            case KIND_NOT_SET -> throw new IllegalArgumentException("the event is empty");
        };
    }

    /// Returns the next event, padded to about 200 bytes for a person, 500 for an auction and 100 for a bid.
    public Event next(long nowMs) {
        long turn = events++ % 50;
        if (turn == 0) {
            long id = people++;
            Person.Builder person = Person.newBuilder()
                    .setId(id)
                    .setName("Person " + id)
                    .setCity("City " + random.nextInt(10))
                    .setState(STATES.get(random.nextInt(STATES.size())));
            return padded(170).setPerson(person).build();
        }
        if (turn <= 3) {
            Auction.Builder auction = Auction.newBuilder()
                    .setId(auctions++)
                    .setSeller(pick(people, 1000, 0.75))
                    .setCategory(random.nextInt(10, 15))
                    .setLastsMs(random.nextLong(1, 20_000));
            return padded(485).setAuction(auction).build();
        }
        Bid.Builder bid = Bid.newBuilder()
                .setAuction(pick(auctions, 100, 0.5))
                .setBidder(pick(people, 1000, 0.75))
                .setPrice(Math.round(Math.pow(10, random.nextDouble(2, 8))))
                .setAtMs(nowMs - random.nextLong(MOST_LATE_MS))
                .setChannel(CHANNELS.get(random.nextInt(CHANNELS.size())))
                .setUrl("https://example.com/a" + random.nextInt(10) + "/b" + random.nextInt(10) + "/c"
                        + random.nextInt(10) + "/item?q=1"
                        + (random.nextInt(10) == 0 ? "" : "&channel_id=" + random.nextInt(100)));
        return padded(18).setBid(bid).build();
    }

    /// Picks the hot id, or else one of the `recent` newest.
    private long pick(long count, int recent, double hotShare) {
        return random.nextDouble() < hotShare
                ? (count - 1) / HOT_SPAN * HOT_SPAN
                : random.nextLong(Math.max(0, count - recent), count);
    }

    private Event.Builder padded(int length) {
        byte[] padding = new byte[length];
        random.nextBytes(padding);
        for (int i = 0; i < length; i++) {
            padding[i] = (byte) ('a' + (padding[i] & 15));
        }
        return Event.newBuilder().setPadding(ByteString.copyFrom(padding));
    }

    /// Writes `COUNT` events at `RATE` a second to standard output, for `kcat -P -K '<value>' -D '<next>'`.
    public static void main(String[] args) throws IOException, InterruptedException {
        if (args.length != 2 || !args[0].matches("[0-9]{1,15}") || !args[1].matches("[1-9][0-9]{0,8}")) {
            System.err.println("usage: Generator COUNT RATE");
            System.exit(2);
        }
        long count = Long.parseLong(args[0]);
        long rate = Long.parseLong(args[1]);
        Generator generator = new Generator(1);
        long startNs = System.nanoTime();
        try (OutputStream out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16)) {
            for (long sent = 0; sent < count; sent++) {
                long earlyMs = sent * 1000 / rate - (System.nanoTime() - startNs) / 1_000_000;
                if (earlyMs > 0) {
                    out.flush();
                    Thread.sleep(earlyMs);
                }
                Event event = generator.next(System.currentTimeMillis());
                out.write((keyOf(event) + "<value>").getBytes(UTF_8));
                out.write(event.toByteArray());
                out.write("<next>".getBytes(UTF_8));
            }
        }
    }
}
