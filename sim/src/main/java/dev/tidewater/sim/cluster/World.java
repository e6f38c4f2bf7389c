package dev.tidewater.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.restore.Succession;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimFacts;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.state.RealStore;
import dev.tidewater.sim.state.SimLogbook;
import dev.tidewater.sim.state.SimStore;
import dev.tidewater.sim.state.Store;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Network;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.restore.Division;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;

/// All that a job's processes share.
public record World(
        Layout layout,
        Setup setup,
        Scheduler scheduler,
        Dice dice,
        Network network,
        Brokers brokers,
        Store store,
        SimLogbook logbook) {

    public static World of(Layout layout, Setup setup, Scheduler scheduler, Dice dice) {
        Network network = new Network(scheduler, dice.split(), setup.delayUs());
        Brokers brokers = new Brokers(scheduler, network, dice.split(), setup.batchRecords());
        Store store = setup.state().real()
                ? new RealStore(
                        network,
                        dice.split(),
                        setup.state(),
                        layout.lanes().size(),
                        new Machine("janitor", scheduler, new Dice(0)))
                : new SimStore(network, dice.split(), setup.state());
        return new World(
                layout,
                setup,
                scheduler,
                dice,
                network,
                brokers,
                store,
                new SimLogbook(network, store, layout.spec().incarnation()));
    }

    /// The world of a job that starts from a savepoint, with the same brokers and a new store. Its state is divided in
    /// several parts, with buffers and files so small that there are many of each.
    ///
    /// @param next has a [Restoration] that lacks only its checkpoint and its inheritance
    public World restored(Layout next, Savepoint savepoint, Succession succession) {
        return restored(next, savepoint, succession.inheritanceOf(next, this::ends));
    }

    World restored(Layout next, Savepoint savepoint, Restoration.Inheritance inheritance) {
        Setup real = setup.withRealState();
        RealStore files =
                new RealStore(network, dice.split(), real.state(), next.lanes().size(), newMachine("janitor"));
        Division.Means means = new Division.Means(
                Path.of(System.getProperty("java.io.tmpdir")),
                1,
                (int) dice.scale(100, 100_000),
                new Sizes((int) dice.scale(4_000, 100_000), (int) dice.scale(100, 100_000)),
                new Random(dice.anyLong()));
        Division division = new Division(next, files.client(), Set.of(), means);
        try {
            List<Restoration.FirstState> parts = new ArrayList<>();
            for (int count = dice.between(1, 4); parts.size() < count; ) {
                parts.add(division.write(savepoint, new Division.Part(parts.size(), count)));
            }
            Restoration start = requireNonNull(next.spec().restoration()).with(division.join(parts), inheritance);
            return new World(
                    new Layout(next.graph(), next.spec().restoredBy(start)),
                    real,
                    scheduler,
                    dice,
                    network,
                    brokers,
                    files,
                    logbook.next(files, next.spec().incarnation()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<Long> ends(String topic) {
        return new SimFacts(brokers).endOffsets(topic);
    }

    public SimPartition input(LaneId lane) {
        return brokers.partition(layout.stage(lane.stage()).partition(lane.index()));
    }

    Machine newMachine(String name) {
        return new Machine(name, scheduler, dice.split());
    }
}
