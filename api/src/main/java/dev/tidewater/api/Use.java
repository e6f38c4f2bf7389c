package dev.tidewater.api;

/// What a job does with a codec's bytes. See [Codec#forUse].
public enum Use {
    /// Others write them, and the job reads them.
    SOURCE,
    /// The job writes them, and others read them.
    SINK,
    /// They name a key or an entry of a map: equal values must give equal bytes, and other values other bytes.
    KEY,
    /// They are state, or travel between stages. Only the job reads them, and it must get back what it put.
    STORED
}
