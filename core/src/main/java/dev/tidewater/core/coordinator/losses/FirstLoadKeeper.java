package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.table.FirstLoad;
import dev.tidewater.core.table.FirstLoads;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Keeps the shared tables' [FirstLoads] in the logbook. A resized job keeps its former layout's, since it has the
/// same table log.
final class FirstLoadKeeper {
    private record Writing(Logbook.Loaded entry, CompletableFuture<?> written) {}

    final FirstLoads loads = new FirstLoads();
    private final CoordinatorContext context;
    private @Nullable Writing writing;

    FirstLoadKeeper(CoordinatorContext context) {
        this.context = context;
    }

    void advance(Lookout lookout) {
        Logbook logbook = lookout.logbook();
        Map<String, FirstLoad> inherited = lookout.lineage().firstLoads();
        if (inherited == null) {
            return;
        }
        if (writing != null && writing.written().isDone()) {
            logbook.add(writing.entry());
            writing = null;
        }
        Map<String, FirstLoad> all = new TreeMap<>(inherited);
        all.putAll(logbook.firstLoads());
        if (all.isEmpty() && !loads.hasHadLog() && hasSeenTableLog(logbook)) {
            loads.onLogSeen();
        }
        loads.onStored(Map.copyOf(all));
        all.putAll(loads.made());
        if (writing == null && lookout.holdsStore() && !all.equals(logbook.firstLoads())) {
            Logbook.Loaded entry =
                    new Logbook.Loaded(context.ledger().state().leader().term(), all);
            writing = new Writing(entry, context.logbook().write(entry));
        }
    }

    private boolean hasSeenTableLog(Logbook logbook) {
        List<Partition> tableLogs = context.layout().tableLogs();
        return !tableLogs.isEmpty()
                && Stream.concat(logbook.expected().stream(), logbook.givenUp().stream())
                        .anyMatch(seen -> tableLogs.contains(seen.partition()));
    }

    void close() {
        if (writing != null) {
            writing.written().cancel(false);
        }
    }
}
