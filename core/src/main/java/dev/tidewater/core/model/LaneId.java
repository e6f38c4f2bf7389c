package dev.tidewater.core.model;

/// One partition of a stage's input.
public record LaneId(int stage, int index) implements Comparable<LaneId> {
    @Override
    public int compareTo(LaneId other) {
        return stage != other.stage ? Integer.compare(stage, other.stage) : Integer.compare(index, other.index);
    }

    @Override
    public String toString() {
        return stage + "/" + index;
    }
}
