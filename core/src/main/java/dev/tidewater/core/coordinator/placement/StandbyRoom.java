package dev.tidewater.core.coordinator.placement;

import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.message.Account;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides how many standbys each writer has room for. One that is short of time, memory or disk gives some up, and
/// rests before it gets more: twice as long each time, so that none comes and goes for long.
final class StandbyRoom {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyRoom.class);
    private static final long FIRST_REST_MS = 30_000;
    private static final long LONGEST_REST_MS = 1_800_000;
    /// For how many seconds more often than not a writer has to be strained. A closing or a takeover is over sooner.
    private static final int STRAINED_SECONDS = 5;

    /// A writer whose own bins keep it busier than this would have next to no time for a standby.
    private static final double BUSIEST = 0.6;
    /// Events that wait for cells or for memory for so much of a second need the cache for themselves.
    private static final long LONGEST_HELD_US = 250_000;

    private static final long STALLED_MS = 1_000;
    /// Merges and the kept checkpoints need the rest of the disk.
    private static final double DISK_TO_FILL = 0.6;

    static final double DISK_TO_BEAR = 0.75;

    private static final class Room {
        int strain;
        long behindMs;
        long restMs = FIRST_REST_MS;
        long restsUntilMs = Long.MIN_VALUE / 2;
        /// How many standbys it may keep in each lane while it rests.
        Map<LaneId, Integer> limits = Map.of();
    }

    private final Roster roster;
    private final Loads loads;
    private final Clock clock;
    private final Map<Long, Room> rooms = new HashMap<>();
    /// The state that each worker holds, as an owner or a follower.
    private final Map<String, Long> heldBytes = new HashMap<>();

    StandbyRoom(Roster roster, Loads loads, Clock clock) {
        this.roster = roster;
        this.loads = loads;
        this.clock = clock;
    }

    /// To be called once a second.
    void review() {
        rooms.keySet().removeIf(writer -> {
            Member member = roster.find(writer);
            return member == null || member.isDoomed();
        });
        heldBytes.clear();
        for (Member member : roster.responsive()) {
            member.holdings().forEach((lane, share) -> onAdded(member, loads.bytes(lane, share.pinned())));
        }
        roster.responsive().forEach(this::review);
    }

    private void review(Member member) {
        Room room = roomOf(member);
        long behindMs = member.heartbeat().followed().stream()
                .mapToLong(WorkerMessage.Followed::standbyBehindMs)
                .max()
                .orElse(0);
        boolean losesGround = behindMs > WorkerMessage.Followed.WARM_MS && behindMs > room.behindMs;
        room.behindMs = behindMs;
        if (member.heartbeat().logStalledMs() < STALLED_MS) {
            room.strain = Math.max(0, room.strain + (losesGround || isShortOfMemory(member) ? 1 : -1));
        }
        if (freeBytes(member, DISK_TO_BEAR) < 0) {
            shed(member, room, "disk");
        } else if (room.strain >= STRAINED_SECONDS) {
            shed(member, room, isShortOfMemory(member) ? "memory" : "time");
        }
    }

    private boolean isShortOfMemory(Member member) {
        return loads.last(member)
                .map(WorkerMessage.Load::account)
                .map(Account::heldUs)
                .filter(held ->
                        held.getOrDefault(Account.Hold.MEMORY, 0L) + held.getOrDefault(Account.Hold.CELL_OR_TIMERS, 0L)
                                > LONGEST_HELD_US)
                .isPresent();
    }

    /// It keeps its warm standbys if some others are not, and otherwise half of them.
    private void shed(Member member, Room room, String lack) {
        Map<LaneId, Integer> warm = new HashMap<>();
        Map<LaneId, Integer> halves = new HashMap<>();
        int followed = 0;
        for (LaneId lane : member.holdings().keySet()) {
            BinSet bins = member.holding(lane).followed();
            followed += bins.size();
            halves.put(lane, bins.size() / 2);
            warm.put(lane, bins.intersect(member.followed(lane).warm()).size());
        }
        room.strain = 0;
        if (followed == 0) {
            return;
        }
        int warmBins = warm.values().stream().mapToInt(Integer::intValue).sum();
        room.limits = warmBins > 0 && warmBins < followed ? warm : halves;
        long nowMs = clock.nowMs();
        if (nowMs >= room.restsUntilMs) {
            boolean isRelapse = nowMs - room.restsUntilMs < LONGEST_REST_MS;
            room.restMs = isRelapse ? Math.min(2 * room.restMs, LONGEST_REST_MS) : FIRST_REST_MS;
            LOG.info("{} is short of {}, so it gives up standbys for {} s", member, lack, room.restMs / 1000);
        }
        room.restsUntilMs = nowMs + room.restMs;
    }

    /// The most standbys that a writer may keep in a lane.
    int limit(Member member, LaneId lane) {
        Room room = roomOf(member);
        return clock.nowMs() < room.restsUntilMs ? room.limits.getOrDefault(lane, 0) : Integer.MAX_VALUE;
    }

    boolean hasRoom(Member member) {
        Room room = roomOf(member);
        return clock.nowMs() >= room.restsUntilMs
                && room.strain == 0
                && !loads.isLagging(member)
                && loads.last(member).filter(load -> load.busy() > BUSIEST).isEmpty()
                && freeBytes(member) > 0;
    }

    /// How much more state its worker's disk may be given for standbys.
    long freeBytes(Member member) {
        return freeBytes(member, DISK_TO_FILL);
    }

    private long freeBytes(Member member, double share) {
        return (long) (loads.diskBytes(member) * share) - heldBytes.getOrDefault(member.worker(), 0L);
    }

    void onAdded(Member member, long bytes) {
        heldBytes.merge(member.worker(), bytes, Long::sum);
    }

    private Room roomOf(Member member) {
        return rooms.computeIfAbsent(member.id(), _ -> new Room());
    }
}
