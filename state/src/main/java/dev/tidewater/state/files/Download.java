package dev.tidewater.state.files;

import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.state.disk.LocalCache;
import dev.tidewater.state.disk.PackWriter;
import dev.tidewater.state.format.Spans;
import dev.tidewater.state.format.StorePlace;
import dev.tidewater.state.io.CopyRate;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.RightOfWay;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// Copies the wanted runs of one file in the store to one local file, a chunk a step. Runs that the disk already
/// has are only verified.
final class Download implements Jobs.Job {
    record Wanted(Run run, StorePlace place) {
        int end() {
            return place.offset() + run.info.length();
        }
    }

    /// The copy that it is a part of.
    interface Owner {
        boolean isUrgent();

        void onDiskFailed();

        void onDownloaded();
    }

    private final Storage storage;
    private final List<Wanted> wanted;
    private final Owner owner;
    private final CRC32C checksum = new CRC32C();
    private final Deque<Spans.Span<Wanted>> spans = new ArrayDeque<>();
    private final List<Run> copied = new ArrayList<>();
    private @Nullable PackWriter out;
    private byte[] chunk = {};
    /// The next byte of the file to read, and the first of the current span's runs that is not complete.
    private int offset;
    private int item;

    Download(Storage storage, List<Wanted> wanted, Owner owner) {
        this.storage = storage;
        this.wanted = wanted;
        this.owner = owner;
    }

    @Override
    public long step() throws IOException {
        PackWriter pack = out != null ? out : begin();
        if (!spans.isEmpty()) {
            return copyChunk(pack);
        }
        // Whether finishing works or not, a repeated step starts by looking at what is still missing.
        out = null;
        try (pack) {
            List<LocalCache.Extent> extents = pack.finish();
            for (int i = 0; i < extents.size(); i++) {
                copied.get(i).attach(extents.get(i));
            }
        } catch (IOException e) {
            owner.onDiskFailed();
            throw e;
        }
        for (Wanted each : wanted) {
            loadIndex(each.run());
        }
        owner.onDownloaded();
        return Jobs.DONE;
    }

    @Override
    public void abandon() {
        if (out != null) {
            out.close();
            out = null;
        }
    }

    private PackWriter begin() throws IOException {
        List<Wanted> missing = new ArrayList<>();
        byte[] buffer = Run.copyBuffer(wanted.stream()
                .map(Wanted::run)
                .filter(Run::isLocal)
                .mapToInt(run -> run.info.length())
                .max()
                .orElse(1));
        for (Wanted each : wanted) {
            if (isNeeded(each.run()) && !each.run().verifyLocal(buffer)) {
                missing.add(each);
            }
        }
        copied.clear();
        spans.clear();
        spans.addAll(Spans.join(
                missing,
                storage.remote.requestBytes(),
                Wanted::place,
                each -> each.run().info.length()));
        beginSpan();
        out = storage.cache.newPack();
        return out;
    }

    private void beginSpan() {
        offset = spans.isEmpty() ? 0 : spans.getFirst().start();
        item = 0;
        checksum.reset();
    }

    private long copyChunk(PackWriter pack) throws IOException {
        Spans.Span<Wanted> span = spans.getFirst();
        List<Wanted> left = span.items().subList(item, span.items().size());
        if (left.stream().noneMatch(each -> isNeeded(each.run()))) {
            pack.skipRun();
            spans.removeFirst();
            beginSpan();
            return 0;
        }

        CopyRate rate = storage.copier.rate;
        boolean paced = !owner.isUrgent();
        if (paced && storage.remote.rightOfWay.isClaimed()) {
            return RightOfWay.WAIT_NS;
        }
        offset = Math.max(offset, left.getFirst().place().offset());
        int length = wantedWithin(
                left, paced ? Math.max(rate.chunkBytes(), storage.remote.requestBytes()) : CopyRate.MAX_CHUNK_BYTES);
        long waitNs = paced ? rate.take(length) : 0;
        if (waitNs > 0) {
            return waitNs;
        }
        if (chunk.length < length) {
            chunk = new byte[length];
        }
        if (storage.remote.read(left.getFirst().run().bin.lane, span.file(), offset, chunk, length)) {
            try {
                write(left, length, pack);
            } catch (IOException e) {
                abandon();
                owner.onDiskFailed();
                throw e;
            }
            offset += length;
        } else {
            left.forEach(Download::corrupt);
        }
        return 0;
    }

    /// The length of the next chunk, which does not end in a gap.
    private int wantedWithin(List<Wanted> left, int maxBytes) {
        return left.stream()
                .takeWhile(each -> each.place().offset() - offset < maxBytes)
                .mapToInt(each -> Math.min(each.end() - offset, maxBytes))
                .max()
                .orElseThrow();
    }

    private void write(List<Wanted> left, int length, PackWriter pack) throws IOException {
        for (Wanted each : left) {
            int from = Math.max(each.place().offset() - offset, 0);
            int to = Math.min(each.end() - offset, length);
            if (from >= to) {
                return;
            }
            checksum.update(chunk, from, to - from);
            pack.write(chunk, from, to - from);
            if (offset + to == each.end()) {
                if ((int) checksum.getValue() == each.run().info.checksum()) {
                    pack.endRun(each.run().info.id());
                    copied.add(each.run());
                } else {
                    pack.skipRun();
                    corrupt(each);
                }
                checksum.reset();
                item++;
            }
        }
    }

    private static void corrupt(Wanted each) {
        if (isNeeded(each.run())) {
            var _ = each.run().corruptInStore(each.place());
        }
    }

    private static void loadIndex(Run run) throws IOException {
        try {
            if (isNeeded(run)) {
                run.index();
            }
        } catch (DamagedCheckpointException e) {
            // The bin says so, and there is nothing more to copy for it.
        }
    }

    private static boolean isNeeded(Run run) {
        return !run.isReleased() && run.bin.damage() == null;
    }
}
