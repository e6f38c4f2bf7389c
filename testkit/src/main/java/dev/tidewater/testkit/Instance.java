package dev.tidewater.testkit;

import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.table.TableHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/// One run of a job under test, with one lane for each source. It keeps its output.
final class Instance {
    final List<Output> outputs = new ArrayList<>();
    final TableHistory tables = new TableHistory();
    private Supplier<Graph> graphs;
    private boolean isCold;
    private final Reference reference;

    Instance(Supplier<Graph> graphs) {
        this.graphs = graphs;
        this.reference = new Reference(graphs.get(), 1, (_, _) -> 0, outputs::add);
        reference.readTables(tables::at);
    }

    /// From now on, no state is in memory when an event or a timer begins, and [SharedParts] are watched.
    void keepStateCold() {
        isCold = true;
        reference.runs().forEach(run -> {
            run.cold().turnOn();
            run.sharedParts().turnOn();
        });
    }

    /// Applies an input, and returns what it caused.
    List<Output> accept(TestedSource.Sent sent) {
        int before = outputs.size();
        return FixedDefaults.during(() -> {
            reference.accept(sent.lane(), sent.input(), sent.signal());
            reference.runs().forEach(run -> {
                run.cold().checkNoneSwallowed();
                run.sharedParts().checkNoneChanged();
            });
            return List.copyOf(outputs.subList(before, outputs.size()));
        });
    }

    void upgrade(Supplier<Graph> next, long fromMs) {
        graphs = next;
        reference.upgrade(next.get(), fromMs);
        reference.readTables(tables::at);
        if (isCold) {
            keepStateCold();
        }
    }

    void erase(byte[] key, IntPredicate stages, long timeMs) {
        reference.erase(key, stages, timeMs);
    }

    /// Hands all state, as bytes, to a new instance of the job.
    void move() {
        Topology next = new Topology(graphs.get());
        reference.runs().forEach(run -> run.moveTo(next));
    }

    List<Store> stores() {
        return reference.runs().stream().map(StageRun::store).toList();
    }
}
