package dev.tidewater.state.transfer;

import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.StoreUse;
import dev.tidewater.state.disk.DiskCache;
import dev.tidewater.state.disk.PackWriter;
import dev.tidewater.state.files.Run;
import dev.tidewater.state.format.Spans;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/// Copies the wanted runs of one file in the store to one local file, a chunk a step. Runs that the disk already
/// has are only verified.
final class Download implements Jobs.StoreJob {
    /// The most that one request reads.
    static final int CHUNK_BYTES = 1 << 20;

    /// The copy that it is a part of.
    interface Owner {
        /// See [Jobs.StoreJob#use].
        StoreUse use();

        /// The most that the next request should read.
        int chunkBytes();

        /// Returns 0 if that many bytes may be read now, or else how long to wait before asking again.
        long pace(int bytes);

        void onDiskFailed();

        void onDownloaded();
    }

    private final StoreClient store;
    private final DiskCache cache;
    /// Chunks that are not in use. A download has one only while its request is in flight.
    private final Queue<byte[]> spareChunks;

    private final List<RunPart> wanted;
    private final Owner owner;
    private final CRC32C checksum = new CRC32C();
    private final Deque<Spans.Span<RunPart>> spans = new ArrayDeque<>();
    private final List<Run> copied = new ArrayList<>();
    private @Nullable PackWriter out;
    /// The length of the next read once its pace allows it, or 0.
    private int length;
    /// The next byte of the file to read, and the first of the current span's runs that is not complete.
    private int offset;
    private int item;

    Download(StoreClient store, DiskCache cache, Queue<byte[]> spareChunks, List<RunPart> wanted, Owner owner) {
        this.store = store;
        this.cache = cache;
        this.spareChunks = spareChunks;
        this.wanted = wanted;
        this.owner = owner;
    }

    @Override
    public StoreUse use() {
        return owner.use();
    }

    @Override
    public long nextBytes() {
        return length > 0 ? length : LOCAL;
    }

    @Override
    public long step() throws IOException {
        if (out == null || !spans.isEmpty()) {
            PackWriter pack = out != null ? out : begin();
            if (length > 0) {
                copyChunk(pack);
            }
            return planChunk(pack);
        }
        PackWriter pack = out;
        // Whether finishing works or not, a repeated step starts by looking at what is still missing.
        out = null;
        try (pack) {
            List<DiskCache.Extent> extents = pack.finish();
            for (int i = 0; i < extents.size(); i++) {
                copied.get(i).attach(extents.get(i));
            }
        } catch (IOException e) {
            owner.onDiskFailed();
            throw e;
        }
        for (RunPart each : wanted) {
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
            length = 0;
        }
    }

    private PackWriter begin() throws IOException {
        List<RunPart> missing = new ArrayList<>();
        for (RunPart each : wanted) {
            if (each.run().isNeeded() && !each.run().verifyLocal()) {
                missing.add(each);
            }
        }
        copied.clear();
        spans.clear();
        spans.addAll(Spans.join(missing, store.requestBytes()));
        beginSpan();
        out = cache.newPack();
        return out;
    }

    private void beginSpan() {
        offset = spans.isEmpty() ? 0 : spans.getFirst().start();
        item = 0;
        checksum.reset();
    }

    private List<RunPart> leftOfSpan() {
        List<RunPart> items = spans.getFirst().items();
        return items.subList(item, items.size());
    }

    /// Returns how long to wait for the next step.
    private long planChunk(PackWriter pack) {
        length = 0;
        while (!spans.isEmpty()
                && leftOfSpan().stream().noneMatch(each -> each.run().isNeeded())) {
            pack.skipRun();
            spans.removeFirst();
            beginSpan();
        }
        if (spans.isEmpty()) {
            return 0;
        }
        offset = Math.max(offset, leftOfSpan().getFirst().place().offset());
        int next = wantedWithin(leftOfSpan(), owner.chunkBytes());
        long waitNs = owner.pace(next);
        length = waitNs == 0 ? next : 0;
        return waitNs;
    }

    private void copyChunk(PackWriter pack) throws IOException {
        List<RunPart> left = leftOfSpan();
        byte[] spare = spareChunks.poll();
        byte[] chunk = spare != null && spare.length >= length ? spare : new byte[length];
        if (store.read(left.getFirst().run().bin.lane, spans.getFirst().file(), offset, chunk, length)) {
            try {
                write(left, chunk, pack);
            } catch (IOException e) {
                abandon();
                owner.onDiskFailed();
                throw e;
            }
            offset += length;
        } else {
            left.forEach(Download::corrupt);
        }
        spareChunks.add(chunk);
    }

    /// The length of the next chunk, which does not end in a gap.
    private int wantedWithin(List<RunPart> left, int maxBytes) {
        return left.stream()
                .takeWhile(each -> each.place().offset() - offset < maxBytes)
                .mapToInt(each -> Math.min(each.end() - offset, maxBytes))
                .max()
                .orElseThrow();
    }

    private void write(List<RunPart> left, byte[] chunk, PackWriter pack) throws IOException {
        for (RunPart each : left) {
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

    private static void corrupt(RunPart each) {
        if (each.run().isNeeded()) {
            var _ = each.run().corruptInStore(each.place());
        }
    }

    private static void loadIndex(Run run) throws IOException {
        try {
            if (run.isNeeded() && !run.hasIndex()) {
                run.index();
            }
        } catch (DamagedCheckpointException e) {
            // The bin says so, and there is nothing more to copy for it.
        }
    }
}
