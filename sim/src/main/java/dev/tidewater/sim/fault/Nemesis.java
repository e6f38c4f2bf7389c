package dev.tidewater.sim.fault;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static dev.tidewater.sim.world.Scheduler.US;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.cluster.WriterThread;
import dev.tidewater.sim.invariant.Invariant;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/// Decides when faults strike, and whom: at random moments, and right after each step of a move or a takeover, at
/// one of those who take part in it. A writer whose total has just reached an exchange is struck too, and so is one
/// that has just become an open sender.
public final class Nemesis implements Invariant {
    private final Cluster cluster;
    private final World world;
    private final Ledgers ledgers;
    private final Dice dice;
    private final Injuries injuries;
    private final List<Fault> faults;
    private final double stepChance;
    private final Set<Runnable> cures = new LinkedHashSet<>();
    private long endNs;
    private long hibernatingUntilNs;
    private int strikes;

    public Nemesis(Cluster cluster, Ledgers ledgers, List<Fault> faults) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.ledgers = ledgers;
        this.dice = world.dice().split();
        this.injuries = new Injuries(cluster, ledgers, dice);
        this.faults = faults;
        this.stepChance = dice.oneOf(0, 3, 10, 30) / 100.0;
        ledgers.watch(this);
        world.layout().lanes().stream()
                .filter(lane -> world.layout().stage(lane.stage()).kind() == Stage.Kind.EXCHANGE)
                .forEach(lane -> world.input(lane).observe(record -> onExchanged(lane, record)));
    }

    private void onExchanged(LaneId lane, Stored record) {
        WriterThread sender = cluster.writer(record.producer());
        byte[] value = record.payload().value();
        if (sender != null
                && record.payload().key() != null
                && value != null
                && value[0] == ExchangeValue.TOTAL
                && dice.chance(stepChance / 10)) {
            world.scheduler().after(0, () -> strike(sender.node(), lane));
        }
    }

    public void start(long durationNs) {
        endNs = world.scheduler().nowNs() + durationNs;
        long gapNs = dice.scale(300 * MS, 4 * SECOND);
        for (long atNs = 0; (atNs += dice.between(0, 200) * gapNs / 100) < durationNs; ) {
            world.scheduler()
                    .after(
                            atNs,
                            () -> strike(
                                    dice.pick(cluster.nodes()),
                                    dice.pick(world.layout().lanes())));
        }
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Released released && released.sinksOnly() && dice.chance(stepChance * 3)) {
            WriterThread sender = cluster.writer(
                    ledgers.of(lane).openSenders().all().getLast().writer());
            if (sender != null) {
                world.scheduler().after(0, () -> strike(sender.node(), lane));
            }
        }
        boolean routine = record instanceof LedgerRecord.Published;
        if (bins.isEmpty() || !dice.chance(routine ? stepChance / 10 : stepChance)) {
            return;
        }
        List<Node> involved = new ArrayList<>(cluster.leaders());
        for (long writer : ledgers.of(lane).status(bins.end() - 1).pins().keySet()) {
            WriterThread thread = cluster.writer(writer);
            if (thread != null) {
                involved.add(thread.node());
            }
        }
        if (!involved.isEmpty()) {
            long delayNs = dice.scale(US, 30L * world.setup().delayUs() * US);
            world.scheduler().after(delayNs, () -> strike(dice.pick(involved), lane));
        }
    }

    private void strike(Node victim, LaneId lane) {
        if (faults.isEmpty() || world.scheduler().nowNs() >= endNs) {
            return;
        }
        Fault fault = dice.pick(faults);
        long lastsNs = dice.scale(20 * MS, 6 * SECOND);
        if (fault == Fault.SLOW_DISK || fault == Fault.SLOW_WORKER || fault == Fault.PACKET_LOSS) {
            lastsNs += 4 * SECOND; // Long enough for a closing and a handoff to meet.
        } else if (Sleeps.KINDS.contains(fault)) {
            lastsNs += Sleeps.LEAST_NS;
            hibernatingUntilNs = Math.max(hibernatingUntilNs, world.scheduler().nowNs() + lastsNs);
        }
        String story = "%s of %s or lane %s, for %d ms".formatted(fault, victim.machine(), lane, lastsNs / MS);
        world.scheduler().note(() -> "FAULT " + story);
        Runnable undo = injuries.inflict(fault, victim, lane);
        Runnable cure = () -> {
            world.scheduler().note(() -> "END of " + story);
            undo.run();
        };
        strikes++;
        cures.add(cure);
        world.scheduler().after(lastsNs, () -> {
            if (cures.remove(cure)) {
                cure.run();
            }
        });
    }

    /// Ends every fault that is still going on, except that a hibernation takes its whole time.
    public void relent() {
        world.scheduler()
                .runFor(Math.max(0, hibernatingUntilNs - world.scheduler().nowNs()));
        cures.forEach(Runnable::run);
        cures.clear();
    }

    public int strikes() {
        return strikes;
    }
}
