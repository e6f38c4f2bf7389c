package dev.tidewater.tools.load;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// One lane's events. Vehicles send unevenly (Zipf 0.5), stay in a map cell for 20 to 50 events, and nine times in
/// ten move on to a cell that they know. One event in 200 is an outlier, and one in 100 is late.
public final class LaneTraffic {
    /// Where records go. The slices are valid during the call.
    public interface Records {
        void send(int partition, Slice key, Slice value);
    }

    private static final double HOT_KEY_SHARE = 0.2;
    private static final int NOISE = 32;
    /// A prime above any lane's size, which scatters the busy ranks over the hash range.
    private static final long SCATTER = 2_147_483_647L;

    private static final int NUMBER = 0;
    private static final int FLEET = 1;
    private static final int CELL = 2;
    private static final int KNOWN_CELLS = 3;
    private static final int STAYS_FOR = 4;
    private static final int FIELDS = 5;

    private final Traffic traffic;
    private final int lane;
    private final int lanes;
    private final int size;
    private final SplittableRandom random;
    private final SplittableRandom arrivals;
    /// For each vehicle, its five fields together, since each array that is touched at random costs a cache miss.
    private final int[] fields;

    private final int hotVehicle;
    private final double share;

    private final TelemetryWriter writer = new TelemetryWriter();
    private final int[] signals = new int[TelemetryWriter.SIGNALS];
    private final byte[] keyBytes = new byte[Vehicles.KEY_BYTES];
    private final Slice key = new Slice();
    private final Slice value = new Slice();
    private long sent;
    private long bad;

    private LaneTraffic(Traffic traffic, int lane, int lanes, Vehicles vehicles) {
        this.traffic = traffic;
        this.lane = lane;
        this.lanes = lanes;
        this.size = vehicles.size();
        random = new SplittableRandom(new SplittableRandom(traffic.seed()).nextLong() + lane).split();
        arrivals = random.split();
        int[] cells = random.ints(size, 0, traffic.cells()).toArray();
        fields = new int[size * FIELDS];
        for (int vehicle = 0, at = 0; vehicle < size; vehicle++, at += FIELDS) {
            fields[at + NUMBER] = vehicles.number(vehicle);
            fields[at + FLEET] = vehicles.fleet(vehicle);
            fields[at + CELL] = cells[vehicle];
            fields[at + KNOWN_CELLS] = traffic.cells();
            fields[at + STAYS_FOR] = random.nextInt(1, 51);
        }
        boolean hotKey = traffic.has(Shape.HOT_KEY);
        hotVehicle = hotKey ? vehicles.indexOf(0) : -1;
        share = (hotKey ? 1 - HOT_KEY_SHARE : 1) * vehicles.size() / traffic.vehicles()
                + (hotVehicle < 0 ? 0 : HOT_KEY_SHARE);
    }

    /// The traffic of the `wanted` lanes, out of so many in all. A lane without a vehicle is left out.
    public static List<LaneTraffic> of(Traffic traffic, int lanes, List<Integer> wanted) {
        List<Vehicles> vehicles = Vehicles.of(traffic, lanes, wanted);
        return IntStream.range(0, wanted.size())
                .filter(i -> vehicles.get(i).size() > 0)
                .mapToObj(i -> new LaneTraffic(traffic, wanted.get(i), lanes, vehicles.get(i)))
                .toList();
    }

    int index() {
        return lane;
    }

    /// This lane's part of all events.
    double share() {
        return share;
    }

    /// How many of the events sent so far must get a score.
    long scoresDue() {
        return sent - bad;
    }

    /// The time from one event to the next, in a Poisson process whose rate over all lanes is given.
    double nextGapUs(double eventsPerSecond) {
        double rate = eventsPerSecond * share * (traffic.has(Shape.NEAR_SILENCE) ? 0.001 : 1);
        return arrivals.nextExponential() * 1e6 / rate;
    }

    /// How many calls of [#sendPrefill] give every vehicle every cell.
    long prefillEvents() {
        return (long) size * traffic.cells();
    }

    void sendPrefill(long index, long nowUs, Records to) {
        int vehicle = (int) (index / traffic.cells());
        int itsCell = (int) (index % traffic.cells());
        usualSignals(vehicle, itsCell);
        value.set(encode(vehicle, itsCell, nowUs / 1000, nowUs));
        to.send(lane, key, value);
    }

    /// Sends the next event, as due at `dueUs`.
    public void sendNext(long dueUs, Records to) {
        int vehicle = pickVehicle(dueUs);
        int itsCell = drive(vehicle);
        usualSignals(vehicle, itsCell);
        if (random.nextInt(200) == 0) {
            Arrays.setAll(signals, _ -> random.nextInt(4096));
        }
        int fault = traffic.has(Shape.BAD_RECORDS) && random.nextInt(50) == 0 ? random.nextInt(6) : -1;
        if (fault == 0) {
            signals[0] = 4096;
        }
        ByteWriter message = encode(vehicle, itsCell, dueUs / 1000 - lateMs(dueUs), dueUs);
        if (traffic.has(Shape.LARGE_RECORDS)) {
            writer.pad();
        }
        value.set(message);
        if (fault >= 0) {
            spoil(fault);
        }
        boolean strays = traffic.has(Shape.WRONG_PARTITION) && lanes > 1 && random.nextInt(20) == 0;
        to.send(strays ? (lane + random.nextInt(1, lanes)) % lanes : lane, key, value);
    }

    private int pickVehicle(long dueUs) {
        if (hotVehicle >= 0 && random.nextDouble(share) < HOT_KEY_SHARE) {
            return hotVehicle;
        }
        if (traffic.has(Shape.MOVING_HOT_SET) && random.nextBoolean()) {
            long tenth = (dueUs / 20_000_000 * 3 + lane) % 10;
            return (int) ((tenth + random.nextDouble()) * size / 10) % size;
        }
        int ranks = size;
        if (traffic.has(Shape.MOSTLY_COLD)) {
            if (random.nextInt(20) == 0) {
                int cold = random.nextInt(size);
                fields[cold * FIELDS + STAYS_FOR] = 0;
                return cold;
            }
            ranks = Math.ceilDiv(size, 50);
        }
        // The square of a uniform number has a density of 1/sqrt(rank), which is Zipf's law with exponent 0.5.
        double uniform = random.nextDouble();
        long rank = (long) (uniform * uniform * ranks);
        return (int) (rank * SCATTER % size);
    }

    private int drive(int vehicle) {
        int at = vehicle * FIELDS;
        if (fields[at + STAYS_FOR] == 0) {
            fields[at + STAYS_FOR] = random.nextInt(20, 51);
            fields[at + CELL] =
                    random.nextInt(10) == 0 ? fields[at + KNOWN_CELLS]++ : random.nextInt(fields[at + KNOWN_CELLS]);
        }
        fields[at + STAYS_FOR]--;
        return fields[at + CELL];
    }

    /// A vehicle's signals scatter around a point that is fixed for each cell, which the model learns.
    private void usualSignals(int vehicle, int itsCell) {
        usualSignals(fields[vehicle * FIELDS + NUMBER], itsCell, random.nextLong(), signals);
    }

    static void usualSignals(int number, int itsCell, long noise, int[] into) {
        long centre = new SplittableRandom((long) number << 32 | itsCell).nextLong();
        for (int i = 0; i < into.length; i++) {
            into[i] = (int) (centre >>> (8 * i) & 0xff) * 15 + (int) (noise >>> (8 * i) & (NOISE - 1));
        }
    }

    private long lateMs(long dueUs) {
        if (traffic.has(Shape.LATE_BURSTS) && dueUs / 1_000_000 % 7 == 0 && random.nextBoolean()) {
            return random.nextInt(300_000);
        }
        return random.nextInt(100) == 0 ? random.nextInt(2_000, 30_000) : 0;
    }

    private ByteWriter encode(int vehicle, int itsCell, long deviceTimeMs, long sentUs) {
        Vehicles.writeKey(fields[vehicle * FIELDS + NUMBER], keyBytes);
        key.set(keyBytes, 0, keyBytes.length);
        return writer.write(++sent, deviceTimeMs, fields[vehicle * FIELDS + FLEET], itsCell, signals, sentUs);
    }

    /// Fault 0, a signal out of range, is in the message already.
    private void spoil(int fault) {
        bad++;
        switch (fault) {
            case 1 -> key.set(keyBytes, 0, -1);
            case 2 -> key.set(keyBytes, 0, 0);
            case 3 -> keyBytes[0] = (byte) 0xff;
            case 4 -> value.set(value.array(), 0, -1);
            case 5 -> value.set(value.array(), 0, value.length() - 1);
            default -> {}
        }
    }
}
