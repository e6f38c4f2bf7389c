package dev.tidewater.tools.chaos;

import java.util.Locale;

/// A kind of fault. [Injector] says what each does.
enum Fault {
    KILL_WORKER(Scope.WORKER, 6),
    PAUSE_WORKER(Scope.WORKER, 7),
    SLOW_WORKER(Scope.WORKER, 4),
    HOT_WORKER(Scope.WORKER, 2),
    SLOW_WORKER_DISK(Scope.WORKER, 2),
    WORKER_LOSES_PACKETS(Scope.WORKER, 3),
    TERMINATE_WORKER(Scope.WORKER, 3),
    ISOLATE_WORKER(Scope.WORKER, 4),
    WORKER_FROM_COORDINATORS(Scope.WORKER, 4),
    WORKER_FROM_KAFKA(Scope.WORKER, 4),
    WORKER_FROM_ONE_BROKER(Scope.WORKER, 3),
    WORKER_FROM_STORE(Scope.WORKER, 3),
    WORKER_ONE_WAY(Scope.WORKER, 6),
    RESET_CONNECTIONS(Scope.WORKER, 3),
    KILL_SOURCE_MID_COPY(Scope.WORKER, 4),
    KILL_TARGET_MID_COPY(Scope.WORKER, 4),
    KILL_SOURCE_MID_HANDOFF(Scope.WORKER, 5),
    KILL_TARGET_MID_HANDOFF(Scope.WORKER, 5),
    TAKEOVER_CHAIN(Scope.MOST_WORKERS, 2),
    KILL_OWNER_OF_STANDBYS(Scope.MOST_WORKERS, 3),
    KILL_OWNER_AND_STANDBY(Scope.MOST_WORKERS, 3),
    EMPTY_DISK(Scope.WORKER, 3),
    OLD_DISK(Scope.WORKER, 3),
    CORRUPT_DISK(Scope.WORKER, 3),
    FULL_DISK(Scope.WORKER, 3),
    CORRUPT_CHECKPOINT(Scope.WORKER, 3),
    STORE_AWAY(Scope.STORE, 3),
    STORE_LOSES_FILES(Scope.WORKER_AND_STORE, 2),
    STORE_SPOILS_FILES(Scope.WORKER_AND_STORE, 2),
    STORE_PUT_BACK(Scope.WORKER_AND_STORE, 2),
    KILL_COORDINATOR(Scope.COORDINATORS, 4),
    PAUSE_COORDINATOR(Scope.COORDINATORS, 4),
    COORDINATOR_FROM_KAFKA(Scope.COORDINATORS, 3),
    COORDINATOR_FROM_WORKERS(Scope.COORDINATORS, 3),
    KILL_BROKER(Scope.BROKER, 3),
    PAUSE_BROKER(Scope.BROKER, 3),
    SLOW_BROKER(Scope.BROKER, 2),
    SLOW_BROKER_DISK(Scope.BROKER, 2),
    BROKER_EMPTY_DISK(Scope.BROKER, 1),
    BROKER_OLD_DISK(Scope.BROKER, 1),
    BROKER_DISK_IN_BLACKOUT(Scope.BROKER, 1),
    BROKER_DISK_BESIDE_STALE(Scope.BROKER, 1),
    STEP_WORKER_CLOCK(Scope.WORKER, 2),
    STEP_COORDINATOR_CLOCK(Scope.COORDINATORS, 2),
    STEP_BROKER_CLOCK(Scope.BROKER, 3),
    KILL_EVERYTHING(Scope.EVERYTHING, 1),
    REGISTRY_AWAY(Scope.REGISTRY, 12),
    UNKNOWN_SCHEMA(Scope.REGISTRY, 12),
    RETRY_REJECTS(Scope.REGISTRY, 12),
    ERASE_KEYS(Scope.KEYS, 12);

    /// What a fault has to itself while it lasts.
    enum Scope {
        WORKER,
        /// All workers but one.
        MOST_WORKERS,
        /// All of them, since which one leads is not known beforehand.
        COORDINATORS,
        /// All brokers, though most faults strike only one.
        BROKER,
        STORE,
        WORKER_AND_STORE,
        /// Only the job `schemas` has one.
        REGISTRY,
        /// Only the job `operators` has its keys erased.
        KEYS,
        EVERYTHING
    }

    final Scope scope;
    /// How often it is drawn, relative to the others.
    final int weight;

    Fault(Scope scope, int weight) {
        this.scope = scope;
        this.weight = weight;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
