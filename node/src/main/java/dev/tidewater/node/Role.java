package dev.tidewater.node;

import dev.tidewater.node.config.Values;

/// What a node does.
public enum Role {
    BROKER,
    COORDINATOR,
    WORKER;

    /// The name that a local cluster gives such a node.
    public String node(int number) {
        return this + "-" + number;
    }

    @Override
    public String toString() {
        return Values.word(this);
    }
}
