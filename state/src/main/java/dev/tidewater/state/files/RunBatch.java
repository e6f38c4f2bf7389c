package dev.tidewater.state.files;

import dev.tidewater.state.disk.DiskCache;
import dev.tidewater.state.disk.PackWriter;
import dev.tidewater.state.format.Range;
import dev.tidewater.state.format.RunWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// New runs on their way to the local disk: small ones into one shared file, large ones into files of their own.
/// They can be read after [#finish]. Closing the batch releases those that no tree has taken by then.
final class RunBatch implements AutoCloseable {
    interface Source {
        void writeTo(RunWriter writer) throws IOException;
    }

    private final OpenFiles owner;
    private final PackWriter shared;
    private final RunWriter writer = new RunWriter();
    private final List<Run> all = new ArrayList<>();
    private final List<Run> packed = new ArrayList<>();
    private long bytes;

    RunBatch(OpenFiles owner) {
        this.owner = owner;
        shared = owner.cache.newPack();
    }

    boolean isFull() {
        return bytes >= owner.sizes.packBytes();
    }

    /// Returns null if the source has no cells.
    @Nullable
    Run write(BinFiles bin, Range range, long expectedBytes, Source source) throws IOException {
        if (!owner.sizes.standsAlone(expectedBytes) && shared.length() < owner.sizes.packBytes()) {
            Run run = write(bin, range, source, shared);
            if (run != null) {
                packed.add(run);
            }
            return run;
        }
        try (PackWriter own = owner.cache.newPack()) {
            Run run = write(bin, range, source, own);
            if (run != null) {
                run.attach(own.finish().getFirst());
            }
            return run;
        }
    }

    void finish() throws IOException {
        List<DiskCache.Extent> extents = shared.finish();
        for (int i = 0; i < extents.size(); i++) {
            packed.get(i).attach(extents.get(i));
        }
    }

    @Override
    public void close() {
        shared.close();
        all.forEach(Run::unhold);
    }

    private @Nullable Run write(BinFiles bin, Range range, Source source, PackWriter pack) throws IOException {
        writer.start(pack);
        source.writeTo(writer);
        RunWriter.Written written = writer.finish(owner.randomLong(), range);
        if (written == null) {
            return null;
        }
        pack.endRun(written.info().id());
        Run run = new Run(written.info(), bin, owner, null);
        run.setIndex(written.index());
        run.hold();
        all.add(run);
        bytes += written.info().length();
        return run;
    }
}
