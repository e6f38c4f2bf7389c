package dev.tidewater.core.message;

/// What a thread's time has mostly gone to waiting for. It explains a delay, and means nothing without one.
public enum Bottleneck {
    PROCESSOR("it is short of processor time"),
    DISK("it waits for state from its disk or the store, or for a shared table or a schema"),
    NETWORK("it waits for the network or Kafka");

    private final String text;

    Bottleneck(String text) {
        this.text = text;
    }

    /// In words for an operator.
    public String text() {
        return text;
    }
}
