package dev.tidewater.tools.load;

/// A departure from ordinary traffic. Any of them can be combined.
public enum Shape {
    NORMAL,
    /// Half of the events go to a tenth of each lane's hash range, which moves every 20 s.
    MOVING_HOT_SET,
    /// One vehicle sends a fifth of all events.
    HOT_KEY,
    /// One vehicle in 50 sends 95% of the events, and the other 5% each touch a cell that has long been idle.
    MOSTLY_COLD,
    /// For one second in seven, half of the events are up to five minutes late.
    LATE_BURSTS,
    /// A thousandth of the rate.
    NEAR_SILENCE,
    /// Each record carries 5 KB in a field that the job does not know.
    LARGE_RECORDS,
    /// Batches are compressed with zstd, which takes the stock producer.
    COMPRESSED,
    /// One record in 20 goes to a partition that is not its key's.
    WRONG_PARTITION,
    /// One record in 50 is bad, in each of the ways that the job rejects.
    BAD_RECORDS
}
