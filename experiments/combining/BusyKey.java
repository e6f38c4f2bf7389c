package dev.tidewater.core.worker.combine;

import dev.tidewater.api.*;
import dev.tidewater.internal.graph.Combination;
import dev.tidewater.core.bin.*;
import dev.tidewater.core.log.*;
import dev.tidewater.core.model.*;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.*;
import dev.tidewater.core.worker.output.*;
import dev.tidewater.fleet.*;
import dev.tidewater.fleet.proto.VehicleWindow;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.*;

/// One closing of the fleet job, from the writers' outlets to the fleets' windows, with no brokers. It prints what the
/// exchange carries, and the CPU time of a sending thread and of the bin that has the largest fleet.
///
/// -Dwriters, -Dvehicles and -Dseed; -Dsingly=true sends every record as it is. With dense-batches.patch the build sends batches.
public final class BusyKey {
    record Sent(Slice key, Slice value) implements LogRecord {
        public long offset() { return 0; }
        public long timestampMs() { return 0; }
        public Slice header(byte[] name) { return null; }
    }

    static final long TIME_MS = 1_800_000_012_000L;
    static final int BINS = 256, FLEETS = 1000;
    static final Layout LAYOUT = new Layout(Flow.graphOf(new FleetJob(), Map.of()), new JobSpec(1, BINS, 1, 64, "secret", Map.of(), 3));
    static final Stage RECEIVER = LAYOUT.stage(2);
    static final int CHANNEL = LAYOUT.stage(0).channels().indexOf(new Channel.Exchange(2));
    static final int BUSY_BIN = binOf(Slice.of("0".getBytes()));

    /// Copies each record once, as a producer would, and keeps those of the busy bin.
    static final class Exchange implements Appender {
        final ByteWriter batch = new ByteWriter();
        final List<Sent> busy = new ArrayList<>();
        long records, bytes;
        public void append(Slice key, Slice value, Header... headers) {
            batch.truncate(0);
            key.copyTo(batch);
            value.copyTo(batch);
            headers[0].value().copyTo(batch);
            records++;
            bytes += batch.length();
            if (binOf(key) == BUSY_BIN) busy.add(new Sent(Slice.of(key.toArray()), Slice.of(value.toArray())));
        }
        public long appended() { return 0; }
        public long acknowledged() { return 0; }
        public long backlogBytes() { return 0; }
    }

    static int binOf(Slice key) { return RECEIVER.binOf(KeyHash.of(key.array(), key.offset(), key.length())); }

    static long cpuNs() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }

    public static void main(String[] args) {
        int writers = Integer.getInteger("writers", 400), each = Integer.getInteger("vehicles", 4_000_000) / writers;
        double[] shares = new double[FLEETS];
        for (int fleet = 0; fleet < FLEETS; fleet++) shares[fleet] = (fleet == 0 ? 0 : shares[fleet - 1]) + Math.pow(fleet + 1, -0.9);
        Random random = new Random(Integer.getInteger("seed", 1));
        String result = "";
        for (int round = 0; round < 4; round++) {
            Exchange exchange = new Exchange();
            Log log = (Log) Proxy.newProxyInstance(Log.class.getClassLoader(), new Class<?>[] {Log.class}, (_, _, _) -> exchange);
            long sendNs = 0;
            for (int writer = 0; writer < writers; writer++) {
                Output[] outputs = new Output[each];
                for (int i = 0; i < each; i++) {
                    outputs[i] = output(writer * each + i, -1 - Arrays.binarySearch(shares, random.nextDouble() * shares[FLEETS - 1]));
                }
                long fromNs = cpuNs();
                send(writer, outputs, new Outlet(log, LAYOUT, new LaneId(0, 0), _ -> true));
                sendNs += cpuNs() - fromNs;
            }
            long fromNs = cpuNs();
            receive(exchange.busy);
            result = "%,d records of %.1f MB; a sender %.1f ms; the busiest bin %,d records, %.1f ms".formatted(
                    exchange.records, exchange.bytes / 1e6, sendNs / 1e6 / writers, exchange.busy.size(), (cpuNs() - fromNs) / 1e6);
        }
        System.out.println(result);
    }

    static Output output(int vehicle, int fleet) {
        byte[] name = ("v" + (long) vehicle * 2_654_435_761L % 100_000_007).getBytes(), key = Integer.toString(fleet).getBytes();
        ByteWriter cause = new ByteWriter(), value = new ByteWriter();
        cause.putByte(0);
        cause.putInt(0);
        cause.putInt(name.length);
        cause.putBytes(name);
        cause.reserve(16);
        ExchangeValue.writeHead(value, ExchangeValue.SINGLE, TIME_MS, new Slice().set(cause));
        value.putBytes(VehicleWindow.newBuilder().setStartMs(TIME_MS - 12_000).setTimeMs(TIME_MS).setFleet(fleet)
                .setEvents(5).setSpeedSum(500).setSpeedMax(120).build().toByteArray());
        Output output = new Output();
        output.channel = CHANNEL;
        output.timeMs = TIME_MS;
        output.key.set(key, 0, key.length);
        output.value.set(value);
        return output;
    }

    static void send(int writer, Output[] outputs, Outlet outlet) {
        if (Boolean.getBoolean("singly")) {
            for (Output output : outputs) outlet.send(0, 1, output);
            return;
        }
        Recipe recipe = new Recipe(1, Combination.at(LAYOUT.graph(), RECEIVER.root()), LAYOUT.graph().loader());
        Crowd crowd = new Crowd(CHANNEL, TIME_MS, recipe, new Block(0, writer * BINS, (writer + 1) * BINS), outlet, new OutputBudget(80 << 20));
        for (int i = 0; i < outputs.length; i++) crowd.add((int) ((long) i * BINS / outputs.length), 1, outputs[i]);
        BitSet whole = new BitSet();
        whole.set(0, BINS);
        crowd.close(whole);
        while (crowd.step()) {}
    }

    static void receive(List<Sent> records) {
        var input = new dev.tidewater.core.input.LaneInput(LAYOUT, new LaneId(2, 0), new Signer(LAYOUT.spec()));
        var inHand = input.newRecord();
        BinRunner runner = input.runner;
        Bin bin = new Bin(new Absent(), RECEIVER, new AgendaBudget(1 << 30), output -> {
            if (output.channel == Stage.REJECTS) throw new AssertionError(new String(output.note.toArray()));
        });
        for (Sent record : records) input.intake.apply(bin, input.classify(record, inHand), 0);
        while (bin.nextDueMs() < Long.MAX_VALUE) runner.applyDue(bin, 0, 512);
    }

    /// The windows are rows, so no cell is written.
    record Absent() implements BinState {
        public Lookup get(Slice cell, ByteWriter into) { return Lookup.ABSENT; }
        public void put(Slice cell, Slice value) { throw new AssertionError(); }
        public void remove(Slice cell) { throw new AssertionError(); }
        public long sizeBytes() { return 0; }
        public long missingBytes() { return 0; }
        public boolean isWarm() { return true; }
        public String damage() { return null; }
        public void close() {}
    }
}
