package dev.tidewater.tools.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/// The vehicles of one lane in order of their keys' hashes, with the fleet of each.
final class Vehicles {
    static final int KEY_BYTES = 12;
    private static final byte[] PREFIX = "veh-".getBytes(US_ASCII);
    private static final double FLEET_SKEW = 0.9;

    private final int[] numbers;
    private final int[] fleets;

    private Vehicles(int[] numbers, int[] fleets) {
        this.numbers = numbers;
        this.fleets = fleets;
    }

    /// The vehicles whose keys belong in each of the `wanted` lanes.
    static List<Vehicles> of(Traffic traffic, int lanes, List<Integer> wanted) {
        Map<Integer, LongStream.Builder> found = new HashMap<>();
        wanted.forEach(lane -> found.put(lane, LongStream.builder()));
        byte[] key = new byte[KEY_BYTES];
        for (int number = 0; number < traffic.vehicles(); number++) {
            long hash = hash(number, key);
            LongStream.Builder lane = found.get((int) (hash % lanes));
            if (lane != null) {
                lane.add(hash << 32 | number);
            }
        }
        double[] fleetShares = new double[traffic.fleets()];
        Arrays.setAll(fleetShares, fleet -> Math.pow(fleet + 1, -FLEET_SKEW));
        Arrays.parallelPrefix(fleetShares, Double::sum);
        List<Vehicles> result = new ArrayList<>();
        for (int lane : wanted) {
            int[] numbers = requireNonNull(found.get(lane))
                    .build()
                    .sorted()
                    .mapToInt(entry -> (int) entry)
                    .toArray();
            int[] fleets = Arrays.stream(numbers)
                    .map(number -> {
                        double at = new SplittableRandom(traffic.seed() << 32 ^ number)
                                .nextDouble(fleetShares[fleetShares.length - 1]);
                        int place = Arrays.binarySearch(fleetShares, at);
                        return place < 0 ? -place - 1 : place;
                    })
                    .toArray();
            result.add(new Vehicles(numbers, fleets));
        }
        return result;
    }

    static int hash(int number, byte[] key) {
        writeKey(number, key);
        return KeyHash.of(key, 0, KEY_BYTES) & Integer.MAX_VALUE;
    }

    /// The key is `veh-` and eight hexadecimal digits.
    static void writeKey(int number, byte[] key) {
        System.arraycopy(PREFIX, 0, key, 0, PREFIX.length);
        for (int at = KEY_BYTES - 1, rest = number; at >= PREFIX.length; at--, rest >>>= 4) {
            key[at] = (byte) Character.forDigit(rest & 15, 16);
        }
    }

    int size() {
        return numbers.length;
    }

    int number(int index) {
        return numbers[index];
    }

    int fleet(int index) {
        return fleets[index];
    }

    /// The index of a vehicle, or -1 if it is in another lane.
    int indexOf(int number) {
        for (int index = 0; index < numbers.length; index++) {
            if (numbers[index] == number) {
                return index;
            }
        }
        return -1;
    }
}
