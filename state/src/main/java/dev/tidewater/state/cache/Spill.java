package dev.tidewater.state.cache;

import dev.tidewater.state.files.Flusher;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.memory.Changes;
import dev.tidewater.state.memory.Memory;
import dev.tidewater.state.memory.Pages;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Gathers changed cells that have gone cold in pages of their own, and has them written out in batches, so that the
/// [PageCleaner] can evict them. Busy cells stay changed until a checkpoint, however short memory is. Event thread
/// only.
///
/// A spilled cell's epoch is minus its batch's number. The cleaner sees a batch's pages only once it is written.
final class Spill {
    private final Pages pages;
    private List<Flusher.Frozen> bins = new ArrayList<>();
    private List<Pages.Page> gathered = new ArrayList<>();
    /// The pages of the batches that are being written, oldest first.
    private final List<List<Pages.Page>> writing = new ArrayList<>();

    private Pages.@Nullable Page open;
    private long gatheredBytes;
    private long bytes;
    private int number = 1;
    private int written;

    Spill(Pages pages) {
        this.pages = pages;
    }

    /// The batch that is gathering.
    int number() {
        return number;
    }

    /// The last batch that is in its bins' trees.
    int written() {
        return written;
    }

    /// The memory that will be free once all batches are written.
    long bytes() {
        return bytes;
    }

    /// Starts a bin's part of the batch.
    Changes join(CachedBin bin) {
        Changes cells = new Changes();
        bins.add(new Flusher.Frozen(bin.files, cells, 0));
        return cells;
    }

    /// Returns the reference of a place for a small cell.
    int allocate(int size) {
        Pages.Page page = open;
        if (page == null || size > page.capacity - page.end) {
            page = pages.newPage(Memory.PAGE_BYTES);
            adopt(page);
            open = page;
        }
        page.end += size;
        return page.reference(page.end - size);
    }

    /// Takes over a page whose cells are spilled where they are.
    void adopt(Pages.Page page) {
        gathered.add(page);
        gatheredBytes += page.capacity;
        bytes += page.capacity;
    }

    /// Larger batches make fewer runs to merge, so a small one goes only if input is about to wait for it.
    boolean isDue(long used, long limit) {
        return gatheredBytes > limit / 16 || (gatheredBytes > 0 && writing.isEmpty() && used > limit - limit / 64);
    }

    /// Must come before any flush of later changes, or these older values would hide them.
    void submit(Flusher flusher, Jobs jobs) {
        if (!gathered.isEmpty()) {
            writing.add(gathered);
            flusher.flush(bins, pages.addresses(), () -> jobs.post(this::onWritten));
            bins = new ArrayList<>();
            gathered = new ArrayList<>();
            open = null;
            gatheredBytes = 0;
            number++;
        }
    }

    /// Hands every page back, so that they can be freed. No flush may be running.
    void close() {
        gathered.forEach(pages::keep);
        writing.forEach(batch -> batch.forEach(pages::keep));
    }

    private void onWritten() {
        written++;
        for (Pages.Page page : writing.removeFirst()) {
            bytes -= page.capacity;
            pages.offerFirst(page);
        }
    }
}
