package dev.tidewater.state.transfer;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.state.files.BinFiles;
import dev.tidewater.state.files.OpenFiles;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.format.Manifest;
import dev.tidewater.state.format.Piece;
import dev.tidewater.state.format.Spans;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.format.StorePlace;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.store.StoreClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Opens bins from a checkpoint. It reads only the manifest and the bins' extras, so its time does not depend on
/// how many cells they have.
public final class CheckpointOpener implements Jobs.Job {
    /// Takes over the opened bins, on the background thread.
    public interface Receiver {
        void accept(List<BinFiles> bins, List<ByteBuffer> extras);
    }

    private final Jobs jobs;
    private final StoreClient store;
    private final OpenFiles files;
    private final LaneId lane;
    private final CheckpointId from;
    private final BinSet bins;
    private final CompletableFuture<?> result;
    private final Receiver receiver;

    public CheckpointOpener(
            Jobs jobs,
            StoreClient store,
            OpenFiles files,
            LaneId lane,
            CheckpointId from,
            BinSet bins,
            CompletableFuture<?> result,
            Receiver receiver) {
        this.jobs = jobs;
        this.store = store;
        this.files = files;
        this.lane = lane;
        this.from = from;
        this.bins = bins;
        this.result = result;
        this.receiver = receiver;
    }

    @Override
    public long step() throws IOException {
        if (result.isCancelled()) {
            return Jobs.DONE;
        }
        int[] numbers = bins.toArray();
        try {
            List<Manifest.Entry> entries = from.equals(CheckpointId.ORIGIN) ? emptyEntries() : entries(numbers);
            List<ByteBuffer> extras = readExtras(entries);
            receiver.accept(
                    IntStream.range(0, numbers.length)
                            .mapToObj(i -> files.open(lane, numbers[i], entries.get(i)))
                            .toList(),
                    extras);
        } catch (DamagedCheckpointException e) {
            jobs.post(() -> result.completeExceptionally(e));
        }
        return Jobs.DONE;
    }

    private List<Manifest.Entry> emptyEntries() {
        Manifest.Extra none = new Manifest.Inline(ByteBuffer.allocate(0));
        return Stream.generate(() -> new Manifest.Entry(files.randomLong(), none, List.of()))
                .limit(bins.size())
                .toList();
    }

    private List<Manifest.Entry> entries(int[] numbers) throws IOException {
        Manifest manifest;
        try {
            manifest = store.manifest(lane, from);
        } catch (DamagedCheckpointException e) {
            store.suspect(lane, StoreFile.manifestName(from));
            throw e;
        }
        List<Manifest.Entry> entries = new ArrayList<>();
        Set<StorePlace> damaged = new LinkedHashSet<>();
        for (int bin : numbers) {
            Manifest.Entry entry = manifest.bins().get(bin);
            if (entry == null) {
                throw new DamagedCheckpointException(from + " of lane " + lane + " does not hold bin " + bin, null);
            }
            for (Piece piece : entry.pieces().toList()) {
                if (store.isStillDamaged(lane, piece)) {
                    damaged.add(piece.place());
                    break;
                }
            }
            entries.add(entry);
        }
        refuseIfAny(damaged, entries);
        return entries;
    }

    private List<ByteBuffer> readExtras(List<Manifest.Entry> entries) throws IOException {
        List<Manifest.Packed> packed = entries.stream()
                .map(Manifest.Entry::extra)
                .filter(Manifest.Packed.class::isInstance)
                .map(Manifest.Packed.class::cast)
                .toList();
        Map<Manifest.Extra, ByteBuffer> read = new HashMap<>();
        Set<StorePlace> damaged = new LinkedHashSet<>();
        for (Spans.Span<Manifest.Packed> span : Spans.join(packed, store.requestBytes())) {
            byte[] bytes = new byte[span.end() - span.start()];
            boolean present = store.read(lane, span.file(), span.start(), bytes, bytes.length);
            for (Manifest.Packed extra : span.items()) {
                int at = extra.place().offset() - span.start();
                if (!present || Checksums.of(bytes, at, extra.length()) != extra.checksum()) {
                    store.suspect(lane, span.file().name());
                    damaged.add(extra.place());
                }
                read.put(extra, ByteBuffer.wrap(Arrays.copyOfRange(bytes, at, at + extra.length())));
            }
        }
        refuseIfAny(damaged, entries);
        return entries.stream()
                .map(entry -> entry.extra() instanceof Manifest.Inline(ByteBuffer bytes)
                        ? ByteBuffer.allocate(bytes.remaining())
                                .put(bytes.duplicate())
                                .flip()
                        : requireNonNull(read.get(entry.extra())))
                .toList();
    }

    /// Fails the restore, and says which of its bins could do without the damaged places.
    private void refuseIfAny(Set<StorePlace> damaged, List<Manifest.Entry> entries) {
        if (!damaged.isEmpty()) {
            int[] numbers = bins.toArray();
            BinSet spared = BinSet.of(IntStream.range(0, numbers.length)
                    .filter(i -> entries.get(i).pieces().map(Piece::place).noneMatch(damaged::contains))
                    .map(i -> numbers[i]));
            throw new DamagedCheckpointException(
                    store.describeDamage(lane, damaged.iterator().next()), null, spared);
        }
    }
}
