package dev.tidewater.sim.world;

import java.util.List;
import java.util.SplittableRandom;

/// The only source of chance in a run.
public final class Dice {
    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    /// Dice for one part of the world, so that its draws do not shift those of the others.
    public Dice split() {
        return new Dice(random.nextLong());
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    public int below(int bound) {
        return random.nextInt(bound);
    }

    /// Both ends are included.
    public int between(int low, int high) {
        return random.nextInt(low, high + 1);
    }

    public long anyLong() {
        return random.nextLong();
    }

    /// Between two positive numbers, with every order of magnitude as likely as any other.
    public long scale(long low, long high) {
        return Math.round(low * StrictMath.pow((double) high / low, random.nextDouble()));
    }

    public <T> T pick(List<T> options) {
        return options.get(below(options.size()));
    }

    public int oneOf(int... options) {
        return options[below(options.length)];
    }

    public byte[] bytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
