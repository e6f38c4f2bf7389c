package dev.tidewater.node.job;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointException;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/// A job that a restore has made, with every layout that it has had since. See [RestoreUndoing].
///
/// @param store the URL by which this process reaches its store
/// @param layouts oldest first
record Heir(JobRecord job, String store, List<Part> layouts) {
    record Part(Layout layout, Logbook logbook) {}

    /// It blocks.
    static Heir read(JobRecord job, Graph graph, String url) throws IOException {
        try (CheckpointStore store = CheckpointStore.attach(url)) {
            StoredAmendments stored = new StoredAmendments(store);
            Map<Integer, JobSpec> specs = new TreeMap<>();
            Stream.concat(stored.findRestored().stream().map(copy -> copy.job().spec()), stored.successors().stream())
                    .forEach(spec -> specs.put(spec.incarnation(), spec));
            specs.put(job.spec().incarnation(), job.spec());
            if (!specs.containsKey(job.firstIncarnation())) {
                throw new IOException("the store %s lacks its job's first layout".formatted(url));
            }
            List<Part> layouts = new ArrayList<>();
            for (JobSpec spec : specs.values()) {
                JobRecord then = job.with(new JobRecord.Incarnation(spec, job.topics()), null);
                layouts.add(new Part(
                        new Layout(graph, spec),
                        new Logbook(StoredLogbook.of(store, then).readNow())));
            }
            return new Heir(job, url, List.copyOf(layouts));
        }
    }

    Restoration start() {
        return requireNonNull(layouts.getFirst().layout().spec().restoration());
    }

    /// The job that it has replaced, which only its savepoint describes.
    Heir readFormer() throws IOException {
        String url = start().url();
        try (CheckpointStore files = CheckpointStore.attach(url)) {
            Savepoint savepoint = Savepoint.open(files);
            JobRecord former = SavedCode.recordOf(savepoint)
                    .filter(_ -> savepoint.id().equals(start().savepoint()))
                    .orElseThrow(() -> new IOException("another savepoint lies there"));
            StoreClaim.demand(former.store(), former.id());
            return read(former, new SavedCode(savepoint, former, url).layout().graph(), former.store());
        } catch (IOException | SavepointException e) {
            throw new IOException(
                    "it needs the later savepoint %s too, and the store of that one's job (%s)"
                            .formatted(url, e.getMessage()),
                    e);
        }
    }

    boolean hasAcceptedLoss() {
        return layouts.stream()
                .map(Part::logbook)
                .anyMatch(logbook -> logbook.acceptances() > 0 || logbook.begun() != null);
    }

    /// The highest that it has given out.
    int lastIncarnation() {
        return layouts.stream()
                .mapToInt(each -> Math.max(
                        each.layout().spec().incarnation(), each.logbook().lastIncarnation()))
                .reduce(JobResize.incarnationAfter(job), Math::max);
    }

    /// They say that none of its output stands, nor any of a restore that it has undone.
    Stream<OutputCount> abandonment() {
        return layouts.stream()
                .flatMap(each -> Stream.concat(
                        OutputCount.noneOf(each.layout()).stream(), each.logbook().undoneCounts().stream()));
    }
}
