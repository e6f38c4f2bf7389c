package dev.tidewater.tools.bench;

/// What a case does to the cluster after its steady phase. The victim is the worker with the most state.
enum Disturbance {
    DRAIN(false),
    REBALANCE(false),
    DRAIN_AND_RETURN(false),
    MOVE_FERRY(false),
    MOVE_BESIDE_PAUSED(true),
    MOVE_BESIDE_SLOW(true),
    MOVE_BESIDE_PAUSED_AND_SLOW(true),
    OVERLOAD(true),
    OVERLOAD_ALL_AND_ADD(false),
    OVERLOAD_ALL_AND_DRAIN(false),
    SURGE(false),
    RUSH_HOURS(false),
    RUSH_HOURS_WITH_AUTOPILOT(false),
    KILL_WORKER(true),
    PAUSE_WORKER(true),
    PAUSE_SENDER(true),
    SLOW_WORKER(true),
    STARVE_WORKER(true),
    LOSE_PACKETS(true),
    SLOW_WORKER_DISK(true),
    KILL_RACK(true),
    KILL_WORKER_AND_STANDBY(true),
    DRAIN_AND_KILL(true),
    DRAIN_AND_PROTECT(false),
    RESTART_ALL(false),
    LOSE_RACK_FOR_A_WHILE(true),
    KILL_LEADER(false),
    KILL_BROKER(false),
    SLOW_BROKER(false),
    SLOW_FOLLOWER(false),
    SLOW_TRIO(false),
    SLOW_BROKERS_IN_TURN(false),
    SLOW_BROKER_DISK(false);

    /// Whether the victim's keys are expected to suffer, and so are timed apart from the others.
    final boolean hurtsVictim;

    Disturbance(boolean hurtsVictim) {
        this.hurtsVictim = hurtsVictim;
    }

    boolean hasRushHours() {
        return this == RUSH_HOURS || this == RUSH_HOURS_WITH_AUTOPILOT;
    }
}
