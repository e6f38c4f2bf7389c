package dev.tidewater.core.message;

/// What the inputs of a stage can be waiting for.
public enum StageWait {
    PROCESSOR("processor time"),
    DISK("state from the disk or the store, or a shared table"),
    INPUT("Kafka to deliver its input"),
    OUTPUT("Kafka to acknowledge its output"),
    MEMORY("changed state to be written to the disk"),
    EARLIER_STAGE("an earlier stage"),
    OTHER_LANES("its other lanes, since a key's records may be in any of them"),
    BRIDGE("its bridge's time to move on");

    private final String text;

    StageWait(String text) {
        this.text = text;
    }

    /// In words that follow "waits for".
    public String text() {
        return text;
    }
}
