package dev.tidewater.core.model;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;

/// Numbers under a few names. Only the [#MOST_NAMES] that sort first are kept and the others share [#OTHER], so a job
/// that makes names from its data cannot fill the heap. A name that is among the first of a sum is among the first of
/// each part too, so its number is whole.
public final class Counts {
    public static final int MOST_NAMES = 32;
    public static final String OTHER = "(other)";

    private static final String[] NO_NAMES = {};
    private static final long[] NO_AMOUNTS = {};

    private String[] names = NO_NAMES;
    private long[] amounts = NO_AMOUNTS;
    private int size;

    /// Wraps to zero, which Prometheus takes for a counter's restart.
    public static long sum(long one, long other) {
        return (one + other) & Long.MAX_VALUE;
    }

    /// Adds up maps, within the limit of names.
    public static Map<String, Long> total(Stream<Map<String, Long>> parts) {
        Counts total = new Counts();
        parts.forEach(part -> part.forEach(total::add));
        Map<String, Long> byName = new TreeMap<>();
        total.forEach(byName::put);
        return byName;
    }

    public void add(String name, long amount) {
        for (int i = 0; i < size; i++) {
            if (names[i].equals(name)) {
                amounts[i] = sum(amounts[i], amount);
                return;
            }
        }
        if (size >= MOST_NAMES && !name.equals(OTHER)) {
            int last = lastName();
            if (last >= 0) {
                long folded = amount;
                if (name.compareTo(names[last]) < 0) {
                    folded = amounts[last];
                    names[last] = name;
                    amounts[last] = amount;
                }
                add(OTHER, folded);
                return;
            }
        }
        if (size == names.length) {
            names = Arrays.copyOf(names, size + 1);
            amounts = Arrays.copyOf(amounts, size + 1);
        }
        names[size] = name;
        amounts[size++] = amount;
    }

    /// The index of the name that sorts last, or -1 if there is room for another.
    private int lastName() {
        int last = -1;
        int named = 0;
        for (int i = 0; i < size; i++) {
            if (!names[i].equals(OTHER)) {
                named++;
                last = last < 0 || names[i].compareTo(names[last]) > 0 ? i : last;
            }
        }
        return named < MOST_NAMES ? -1 : last;
    }

    public void addAll(Counts more) {
        for (int i = 0; i < more.size; i++) {
            add(more.names[i], more.amounts[i]);
        }
    }

    public void forEach(ObjLongConsumer<String> action) {
        for (int i = 0; i < size; i++) {
            action.accept(names[i], amounts[i]);
        }
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }
}
