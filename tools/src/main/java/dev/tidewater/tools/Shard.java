package dev.tidewater.tools;

import java.util.List;
import java.util.stream.IntStream;

/// One machine's share of the lanes: those whose number leaves `index` when divided by `count`.
public record Shard(int index, int count) {
    public static final Shard ALL = new Shard(0, 1);

    public Shard {
        if (index < 0 || index >= count) {
            throw new IllegalArgumentException("shard " + index + "/" + count + ": need I/N with 0 <= I < N");
        }
    }

    public static Shard parse(String text) {
        if (!text.matches("\\d{1,6}/\\d{1,6}")) {
            throw new IllegalArgumentException("'" + text + "' is not a shard such as 0/4");
        }
        String[] parts = text.split("/", 2);
        return new Shard(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }

    public boolean has(int lane) {
        return lane % count == index;
    }

    /// This shard's lanes, out of so many in all.
    public List<Integer> lanes(int lanes) {
        return IntStream.range(0, lanes).filter(this::has).boxed().toList();
    }
}
