package dev.tidewater.api;

import static java.util.stream.Collectors.joining;

import dev.tidewater.internal.graph.ProvenMerge;
import dev.tidewater.internal.graph.Rules;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/// Works out and stores [Measures]. A job's own codec could lose some of a total, and grouping would then show.
final class Measuring<V> implements Codec<Measures> {
    private final String type;
    private final List<Measure<V>> measures;
    private final List<String> names;
    /// Of a total with no carries. Any other has one for each measure after these.
    private final int storedBytes;

    /// Under earlier rules, sums wrap around.
    private final boolean keepsCarries = Rules.ofCaller() >= Rules.SIXTH;

    Measuring(String type, List<Measure<V>> measures) {
        this.type = type;
        this.measures = measures;
        this.names = measures.stream().map(measure -> measure.name).toList();
        this.storedBytes = measures.stream()
                .mapToInt(measure -> measure.isInt ? Integer.BYTES : Long.BYTES)
                .sum();
        if (names.isEmpty() || Set.copyOf(names).size() < names.size()) {
            throw new IllegalArgumentException("give one or more measures, each with a name of its own, not " + names);
        }
    }

    Measuring(List<Measure<V>> measures) {
        this(measures.stream().map(Measure::type).collect(joining(",", "measures<", ">")), measures);
    }

    Aggregate<V, Measures> aggregate() {
        return ProvenMerge.addTo(new Aggregate<>(this, this::first, this::add), this::merge);
    }

    private Measures first(V value) {
        long[] numbers = new long[measures.size()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = measures.get(i).of(value);
        }
        return new Measures(names, numbers);
    }

    private Measures add(Measures total, V value) {
        for (int i = 0; i < total.numbers.length; i++) {
            combine(total, i, measures.get(i).of(value));
        }
        return total;
    }

    private Measures merge(Measures total, Measures more) {
        for (int i = 0; i < total.numbers.length; i++) {
            total.addCarry(i, more.carryAt(i));
            combine(total, i, more.numbers[i]);
        }
        return total;
    }

    private void combine(Measures total, int index, long number) {
        Measure<V> measure = measures.get(index);
        long before = total.numbers[index];
        total.numbers[index] = measure.combine(before, number);
        if (keepsCarries) {
            total.addCarry(index, measure.carry(before, number, total.numbers[index]));
        }
    }

    @Override
    public String type() {
        return type;
    }

    @Override
    public void encode(Measures total, ByteWriter out) {
        if (!total.names.equals(names)) {
            throw new IllegalArgumentException("this codec is for the measures " + names + ", not " + total.names);
        }
        for (int i = 0; i < total.numbers.length; i++) {
            if (measures.get(i).isInt) {
                out.putInt(Math.toIntExact(total.numbers[i]));
            } else {
                out.putLong(total.numbers[i]);
            }
        }
        if (total.carries != null) {
            Arrays.stream(total.carries).forEach(out::putLong);
        }
    }

    @Override
    public Measures decode(byte[] bytes, int offset, int length) {
        if (length != storedBytes && length != storedBytes + measures.size() * Long.BYTES) {
            throw new IllegalArgumentException(
                    "the measures " + names + " take " + storedBytes + " bytes, not " + length);
        }
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        long[] numbers = new long[measures.size()];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = measures.get(i).isInt ? in.getInt() : in.getLong();
        }
        Measures total = new Measures(names, numbers);
        for (int i = 0; in.hasRemaining(); i++) {
            total.addCarry(i, in.getLong());
        }
        return total;
    }
}
