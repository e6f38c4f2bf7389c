package dev.tidewater.fleet;

import java.util.Arrays;
import dev.tidewater.api.Codecs;
import java.util.HashMap;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.SplittableRandom;
import java.util.ArrayList;
import java.nio.ByteBuffer;
import dev.tidewater.fleet.Codebook;
import java.util.Map;

/// The rival of rare checkpoints: frequent ones that hold only the bytes which have changed. It runs one worker's
/// vehicles on real codebooks for 300 s of traffic, and times both ways of recovering that: applying every delta, and
/// running every event again. Cells are on the heap, so it leaves out the cold reads, which both need alike.
///
/// Argument: seconds between deltas.
public final class ChangedBytes {
    private static final int VEHICLES = 10_000;
    private static final int RATE = 5_000;
    private static final int SECONDS = 300;
    /// As the engine names a codebook.
    private static final int NAME_BYTES = 25;

    private record Event(long name, int[] signals) {}

    public static void main(String[] args) {
        for (int seed = 1; seed <= 3; seed++) {
            run(Integer.parseInt(args[0]), traffic(seed));
        }
    }

    private static void run(int interval, List<Event> events) {
        Map<Long, byte[]> owner = cellsOf(events);
        Map<Long, byte[]> taker = cellsOf(events);
        Map<Long, byte[]> replayer = cellsOf(events);
        List<byte[]> deltas = new ArrayList<>();
        long diffNs = 0;
        long oldBytes = 0;
        for (int from = 0; from < events.size(); from += RATE * interval) {
            List<Event> part = events.subList(from, from + RATE * interval);
            Map<Long, byte[]> before = new HashMap<>();
            long startNs = cpuNs();
            part.forEach(event -> before.computeIfAbsent(event.name(), name -> owner.get(name).clone()));
            diffNs += cpuNs() - startNs;
            part.forEach(event -> learn(owner, event));
            startNs = cpuNs();
            deltas.add(diff(before, owner));
            diffNs += cpuNs() - startNs;
            oldBytes = Math.max(oldBytes, before.size() * 1_040L);
        }
        long startNs = cpuNs();
        deltas.forEach(delta -> apply(delta, taker));
        long applyNs = cpuNs() - startNs;
        events.forEach(event -> learn(replayer, event));
        long replayNs = cpuNs() - startNs - applyNs;
        owner.forEach((name, cell) -> {
            if (!Arrays.equals(cell, taker.get(name)) || !Arrays.equals(cell, replayer.get(name))) {
                throw new AssertionError("cell " + name + " differs");
            }
        });
        System.out.printf(
                "every %d s: %.3f MB/s, old copies %d MB, %d cells; CPU ms: diffing %d, applying %d, the model's replay %d%n",
                interval, deltas.stream().mapToLong(delta -> delta.length).sum() / 1e6 / SECONDS, oldBytes / 1_000_000,
                owner.size(), diffNs / 1_000_000, applyNs / 1_000_000, replayNs / 1_000_000);
    }

    /// For each cell: its name, and each changed word with its offset.
    private static byte[] diff(Map<Long, byte[]> before, Map<Long, byte[]> after) {
        ByteBuffer out = ByteBuffer.allocate(before.size() * 400);
        before.forEach((name, old) -> {
            byte[] now = after.get(name);
            out.putLong(name).put(new byte[NAME_BYTES - Long.BYTES]);
            for (int at = 0, same; (same = Arrays.mismatch(old, at, old.length, now, at, now.length)) >= 0; ) {
                at = (at + same) & -Integer.BYTES;
                out.putShort((short) at).put(now, at, Integer.BYTES);
                at += Integer.BYTES;
            }
            out.putShort((short) -1);
        });
        return Arrays.copyOf(out.array(), out.position());
    }

    private static void apply(byte[] delta, Map<Long, byte[]> cells) {
        for (ByteBuffer in = ByteBuffer.wrap(delta); in.hasRemaining(); ) {
            byte[] cell = cells.get(in.getLong());
            in.position(in.position() + NAME_BYTES - Long.BYTES);
            for (int at; (at = in.getShort()) >= 0; ) {
                in.get(cell, at, Integer.BYTES);
            }
        }
    }

    private static void learn(Map<Long, byte[]> cells, Event event) {
        byte[] cell = cells.get(event.name());
        Codebook.CODEC.borrow(cell, 0, cell.length).learn(event.signals());
    }

    private static Map<Long, byte[]> cellsOf(List<Event> events) {
        Map<Long, byte[]> cells = new HashMap<>();
        events.forEach(event -> cells.computeIfAbsent(
                event.name(), name -> Codecs.encode(Codebook.CODEC, Codebook.seeded("vehicle", name))));
        return cells;
    }

    private static List<Event> traffic(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long[] name = new long[VEHICLES];
        int[] staysFor = new int[VEHICLES];
        Arrays.setAll(name, _ -> random.nextLong());
        Arrays.setAll(staysFor, _ -> random.nextInt(1, 51));
        List<Event> events = new ArrayList<>();
        while (events.size() < RATE * SECONDS) {
            double uniform = random.nextDouble();
            int vehicle = (int) (uniform * uniform * VEHICLES);
            if (staysFor[vehicle]-- == 0) {
                staysFor[vehicle] = random.nextInt(20, 51) - 1;
                name[vehicle] = random.nextLong();
            }
            int[] signals = new int[Codebook.SIGNALS];
            Arrays.setAll(signals, i -> (int) (name[vehicle] >>> 8 * i & 0xff) * 15 + random.nextInt(32));
            events.add(new Event(name[vehicle], signals));
        }
        return events;
    }

    private static long cpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
