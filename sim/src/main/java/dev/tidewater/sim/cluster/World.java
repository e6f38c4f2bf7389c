package dev.tidewater.sim.cluster;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.state.RealStore;
import dev.tidewater.sim.state.SimLogbook;
import dev.tidewater.sim.state.SimStore;
import dev.tidewater.sim.state.Store;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Network;
import dev.tidewater.sim.world.Scheduler;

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
        return new World(layout, setup, scheduler, dice, network, brokers, store, new SimLogbook(network, store));
    }

    public SimPartition input(LaneId lane) {
        return brokers.partition(layout.stage(lane.stage()).partition(lane.index()));
    }

    Machine newMachine(String name) {
        return new Machine(name, scheduler, dice.split());
    }
}
