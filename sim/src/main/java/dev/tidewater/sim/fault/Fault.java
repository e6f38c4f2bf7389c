package dev.tidewater.sim.fault;

/// What the [Nemesis] can do.
public enum Fault {
    CRASH,
    CRASH_AND_LOSE_DISK,
    CRASH_TO_OLD_DISK,
    /// Every process dies at once.
    FULL_RESTART,
    PAUSE,
    /// A pause so long that the brokers forget the fence. On waking, the process hears of its eviction only late.
    HIBERNATION,
    /// A process is cut off from everything.
    ISOLATION,
    /// A worker goes on working while no coordinator hears it, or a coordinator hears no worker.
    ZOMBIE,
    /// A process loses one direction, or both, to one other, or to all of the log.
    PARTITION,
    /// One process loses one partition of the log.
    BLIND_SPOT,
    /// A partition has no leader, or none has.
    LOG_OUTAGE,
    OPEN_TRANSACTION,
    STALE_LEADERS,
    /// Packets are late or lost, which also leaves the outcomes of appends unknown.
    BAD_NETWORK,
    CLOCK_STEP,
    BROKER_CLOCK_STEP,
    STORE_AWAY,
    FULL_DISK,
    /// Idle cells leave memory, and reading one back can take seconds. Events then pass timers for as long.
    SLOW_DISK,
    CORRUPT_DISK,
    CORRUPT_CHECKPOINT,
    /// A sink refuses a writer for good, although nobody has evicted it.
    FINAL_ERROR
}
