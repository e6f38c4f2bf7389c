package dev.tidewater.tools.bench;

import dev.tidewater.tools.Machine;
import dev.tidewater.tools.load.Cohorts;
import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.verify.Verdict;
import java.util.List;
import java.util.Map;

/// The fleet job on one stream processor, for one run of one case. Its topics exist once it has been constructed.
interface Engine extends AutoCloseable {
    /// Starts its processes, which may use the processors that the calling thread may.
    void start();

    /// The processes whose time counts as the engine's. Any thread may ask.
    List<Long> pids();

    /// What it has written to the store so far, by the figure that its rate gives.
    default Map<String, Double> storeTotals() {
        return Map.of();
    }

    /// Called once the state is built, and before the load starts.
    Cohorts prepare();

    /// The workers that may stutter in rough weather, once [#prepare] has been called.
    default List<Machine> exposedWorkers() {
        return List.of();
    }

    /// Does what the case calls for, and returns when that is done, with any figures of its own.
    Map<String, Double> disturb(Disturbance disturbance) throws InterruptedException;

    /// Figures of the whole run so far.
    default Map<String, Double> incidents() {
        return Map.of();
    }

    /// Ends what [#disturb] left going on.
    void heal();

    /// Its own account of where the time went in a phase, as lines of text.
    default String explain(Latencies.Phase phase) {
        return "";
    }

    Verdict verify() throws InterruptedException;

    @Override
    void close();
}
