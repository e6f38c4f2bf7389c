package dev.tidewater.core.bin;

import static dev.tidewater.core.bin.AgendaFormat.PAGE_BYTES;
import static dev.tidewater.core.bin.AgendaFormat.readEntries;
import static dev.tidewater.core.bin.AgendaFormat.writeEntry;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.AgendaFormat.Page;
import dev.tidewater.core.bin.AgendaFormat.Taker;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.ByteReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// A bin's future: its timers and, in a later stage, the records that wait for the frontier.
///
/// The heap holds a bounded part. The rest is kept in [AgendaPages], and comes back when it is due.
///
/// The entries of one [Turn] can be more than the heap holds. They then come back in *portions*. Each is all of them
/// below the [Floor] of the pages with the rest, which wait until it is gone. What is loaded and lies above that floor
/// goes back in order, so the pages are sorted by merging as the crowd is worked off.
///
/// A source's events that come in order wait in an [EventQueue], and run from there while nothing else has their turn.
/// All that looks at [Moment]s first moves the queue's entries of those times into them.
public final class Agenda {
    static final long NEVER = Long.MAX_VALUE;
    private static final int PAGES_PER_STEP = 8;
    /// A page with one large entry can be hundreds of times the usual size.
    private static final int PAGE_BYTES_PER_STEP = 2 * PAGES_PER_STEP * PAGE_BYTES;

    private static final int ENTRIES_PER_PAGE = 128;
    private static final int ENTRY_OVERHEAD_BYTES = 24;
    private static final int MOMENT_OVERHEAD_BYTES = 208;
    /// Bounds how long one spill holds the thread, unless a single moment is larger.
    private static final int MOST_SPILLED_BYTES = 256 << 10;

    private static final long OFFERED = Long.MAX_VALUE;
    /// Searching so many costs less than building an index of them.
    private static final int FEW_MOMENTS = 4;

    /// Shared by the agendas that have never had any, and never changed.
    private static final TreeMap<Long, Moment> NO_MOMENTS = new TreeMap<>();

    private final BinState cells;
    private final boolean isOfSource;
    private final AgendaBudget budget;
    /// By [Turn].
    private TreeMap<Long, Moment> moments = NO_MOMENTS;

    private final AgendaPages pages;

    /// Null until it has had an entry.
    private @Nullable EventQueue queue;

    /// The first turn of the moments and pages.
    private long unqueuedTurn = Turn.NEVER;
    /// Nearly every search of the moments is for the first, or for one later crowd, of which this bin may have few.
    private @Nullable Moment head;

    private long headTurn = Turn.NEVER;
    private @Nullable Moment later;
    private long laterTurn = Turn.NEVER;
    private @Nullable DueIndex due;
    private boolean isClosed;
    private long heapBytes;
    /// What its last spill could not move, or [#OFFERED]. It asks to spill again once it has enough more than that.
    private long unspillableBytes;

    private long nextTurn = Turn.NEVER;
    /// Every entry up to this time is on the heap and sorted.
    private long preparedThroughMs = -1;
    /// Entries up to this time are due soon, and stay on the heap unless the budget is far overdrawn.
    private long keptThroughMs = -1;
    /// Entries up to this turn may be running, or have run early, and always stay on the heap.
    private long pinnedThroughTurn = Long.MIN_VALUE;

    /// Whether the entries for [#nextTurn] on the heap are a portion.
    private boolean hasPortion;
    /// What the last cut left of the first moment. The next takes more than that.
    private long leftByCutBytes;
    /// Null until an entry of [#nextTurn] has been applied that is a total. It lasts through all portions.
    private @Nullable BoundedCover cover;

    Agenda(BinState cells, AgendaBudget budget, boolean isOfSource) {
        this.cells = cells;
        this.isOfSource = isOfSource;
        this.budget = budget;
        this.pages = new AgendaPages(cells, budget);
        budget.join();
    }

    /// The time of the first entry, or [#NEVER].
    long nextMs() {
        return Turn.timeMs(nextTurn);
    }

    long nextTurn() {
        return nextTurn;
    }

    void add(long timeMs, Slice entry) {
        if (!isOfSource || Entries.isTimer(entry) || !enqueue(timeMs, entry)) {
            keep(timeMs, entry);
        }
        offerIfGrown();
        budget.makeRoom();
    }

    private boolean enqueue(long timeMs, Slice entry) {
        EventQueue events = queue();
        long before = events.heapBytes();
        if (!events.offer(timeMs, entry)) {
            return false;
        }
        onQueued(events, before);
        preparedThroughMs = Math.min(preparedThroughMs, timeMs - 1);
        return true;
    }

    private EventQueue queue() {
        if (queue == null) {
            queue = new EventQueue();
        }
        return queue;
    }

    /// Follows any change of the queue.
    private void onQueued(EventQueue events, long bytesBefore) {
        grow(events.heapBytes() - bytesBefore);
        nextTurn = Math.min(unqueuedTurn, events.nextTurn());
    }

    private long queuedTurn() {
        return queue == null ? Turn.NEVER : queue.nextTurn();
    }

    /// Whether the queue alone has entries for [#nextTurn].
    boolean isQueueFirst() {
        return nextTurn < unqueuedTurn;
    }

    /// Points a slice at the first of those, which stays on the heap until [#removeQueued].
    Slice firstQueued(Slice into) {
        pinnedThroughTurn = Math.max(pinnedThroughTurn, nextTurn);
        return queue().head(into);
    }

    void removeQueued(Slice first) {
        EventQueue events = queue();
        long before = events.heapBytes();
        events.removeHead(first);
        onQueued(events, before);
        onShrunk();
    }

    /// See [EventQueue#addKeys].
    int addQueuedKeys(long throughMs, Entries parts, int[] keyHashes, int from) {
        return queue == null ? from : queue.addKeys(throughMs, parts, keyHashes, from);
    }

    /// Moves the queue's entries up to a turn into moments.
    void unqueue(long throughTurn) {
        for (long turn; (turn = queuedTurn()) <= throughTurn && turn != Turn.NEVER; ) {
            Slice entry = queue().head(new Slice());
            keep(Turn.timeMs(turn), entry);
            removeQueued(entry);
        }
    }

    /// The same for entries that need not run yet, as far as the budget allows. Returns whether all have moved.
    private boolean unqueueAhead(long throughTurn) {
        while (queuedTurn() <= Math.min(throughTurn, Turn.NEVER - 1)) {
            if (!budget.allowsLoadingAhead()) {
                return false;
            }
            unqueue(queuedTurn());
        }
        return true;
    }

    private void onShrunk() {
        if (unspillableBytes != OFFERED) {
            unspillableBytes = Math.min(unspillableBytes, heapBytes);
        }
    }

    /// Whether it may have a timer.
    boolean mayHaveTimers() {
        return unqueuedTurn != Turn.NEVER;
    }

    private void offerIfGrown() {
        if (heapBytes - unspillableBytes > budget.leastSpillBytes()) {
            unspillableBytes = OFFERED;
            budget.offer(this);
        }
    }

    private void grow(long bytes) {
        heapBytes += bytes;
        budget.charge(bytes);
    }

    /// Gives its heap back to the budget.
    void close() {
        if (!isClosed) {
            isClosed = true;
            budget.withdraw(this);
            budget.countPages(-pages.size());
            forgetCover();
        }
        grow(-heapBytes);
    }

    private void keep(long timeMs, Slice entry) {
        long turn = Entries.isTimer(entry) ? Turn.ofTimers(timeMs) : Turn.ofRecords(timeMs);
        Moment moment = momentAt(turn);
        if (moment == null) {
            moment = new Moment(timeMs);
            allocate();
            moments.put(turn, moment);
            remember(turn, moment);
            grow(MOMENT_OVERHEAD_BYTES);
        }
        long bytesBefore = moment.bytes();
        if (!moment.add(entry)) {
            return;
        }
        if (due != null && !due.survives(turn)) {
            due = null;
        }
        preparedThroughMs = Math.min(preparedThroughMs, timeMs - 1);
        grow(moment.bytes() - bytesBefore + ENTRY_OVERHEAD_BYTES);
        unqueuedTurn = Math.min(unqueuedTurn, turn);
        nextTurn = Math.min(nextTurn, turn);
    }

    private @Nullable Moment momentAt(long turn) {
        if (turn == headTurn) {
            return head;
        }
        if (turn == laterTurn && turn != unqueuedTurn) {
            return later;
        }
        Moment moment = moments.get(turn);
        if (moment != null) {
            remember(turn, moment);
        }
        return moment;
    }

    private void remember(long turn, Moment moment) {
        if (turn <= unqueuedTurn) {
            head = moment;
            headTurn = turn;
        } else if (later == null || laterTurn == unqueuedTurn || later.size() <= moment.size()) {
            later = moment;
            laterTurn = turn;
        }
    }

    boolean isPreparedThrough(long timeMs) {
        return preparedThroughMs >= timeMs;
    }

    /// Takes a bounded step towards having the entries up to `timeMs` on the heap and sorted. Returns how many entries
    /// it handled, which is 0 if there were none, a page is still being read, or they do not fit.
    int prepareThrough(long timeMs) {
        if (isPreparedThrough(timeMs)) {
            return 0;
        }
        keptThroughMs = Math.max(keptThroughMs, timeMs);
        if (hasPageBy(timeMs)) {
            boolean hasRoom = !hasPortion && budget.allowsLoadingAhead();
            return hasRoom ? loadDuePages(Turn.ofRecords(timeMs)) * ENTRIES_PER_PAGE : 0;
        }
        if (!unqueueAhead(Turn.ofRecords(timeMs))) {
            return 0;
        }
        int handled = 0;
        for (Moment moment : between(preparedThroughMs + 1, timeMs)) {
            handled += moment.prepareStep();
            if (!moment.isPrepared()) {
                return handled;
            }
        }
        preparedThroughMs = Math.max(timeMs, firstMsAfter(timeMs) - 1);
        return handled;
    }

    /// No page may start by `timeMs`.
    private long firstMsAfter(long timeMs) {
        Long turn = moments.higherKey(Turn.ofRecords(timeMs));
        return Math.min(
                Turn.timeMs(Math.min(turn == null ? Turn.NEVER : turn, queuedTurn())),
                pages.isEmpty() ? NEVER : pages.first().firstMs());
    }

    boolean hasPageBy(long timeMs) {
        return !pages.isEmpty() && pages.first().firstMs() <= timeMs;
    }

    /// Those on the heap.
    Collection<Moment> between(long fromMs, long throughMs) {
        return moments.subMap(Turn.ofTimers(fromMs), true, Turn.ofRecords(throughMs), true)
                .values();
    }

    /// The moments up to a time, as far as all of their entries are on the heap, or a portion.
    Collection<Moment> whole(long throughMs) {
        if (throughMs < 0 || (!hasPortion && pages.firstTurn() == Turn.ofTimers(0))) {
            return List.of();
        }
        long lastTurn = Math.min(Turn.ofRecords(throughMs), hasPortion ? nextTurn : pages.firstTurn() - 1);
        return moments.headMap(unqueueAhead(lastTurn) ? lastTurn : queuedTurn() - 1, true)
                .values();
    }

    /// Brings back pages until the first `count` entries up to a time are on the heap, where they may be spilled
    /// again, or until the budget is overdrawn. Returns false if a page is still being read.
    boolean loadAhead(long throughMs, int count) {
        while (hasPageBy(throughMs)
                && budget.allowsLoadingAhead()
                && !hasWhole(throughMs, count)
                && !hasPortion
                && !hasEnoughFor(pages.firstTurn())) {
            if (loadPages(Turn.ofRecords(pages.first().firstMs())) == 0) {
                return false;
            }
        }
        return true;
    }

    private boolean hasWhole(long throughMs, int count) {
        int left = count;
        for (Iterator<Moment> each = whole(throughMs).iterator(); left > 0 && each.hasNext(); ) {
            left -= each.next().size();
        }
        return left <= 0;
    }

    /// Like [#prepareThrough], for the [#first] moment alone, which must be due.
    ///
    /// @param wanted the order of its time's records
    int prepareFirst(@Nullable RecordOrder wanted) {
        long turn = nextTurn;
        keptThroughMs = Math.max(keptThroughMs, nextMs());
        pinnedThroughTurn = Math.max(pinnedThroughTurn, turn);
        pages.goBy(wanted);
        unqueue(turn);
        if (!awaitsPage()) {
            return requireNonNull(momentAt(turn)).sortStep();
        }
        if (hasEnoughFor(turn)) {
            Moment crowd = requireNonNull(momentAt(turn));
            return crowd.isSorted() && crowd.arrange(pages.order()) ? cutPortion(crowd) : Math.max(crowd.sortStep(), 1);
        }
        int loaded = loadDuePages(turn);
        if (loaded > 0 && pages.firstTurn() == turn && budget.isFarOverdrawn()) {
            spill(); // The pages have brought entries of later turns along.
        }
        return loaded * ENTRIES_PER_PAGE;
    }

    private boolean awaitsPage() {
        return !hasPortion && !pages.isEmpty() && pages.firstTurn() <= nextTurn;
    }

    /// Whether the heap has as many entries for the first page's turn as it should have at once. Without an exact floor
    /// all of them would go back, so the crowd then gets as much room as the budget has.
    private boolean hasEnoughFor(long turn) {
        Moment crowd = moments.get(turn);
        return crowd != null
                && crowd.bytes() > leftByCutBytes + budget.portionBytes()
                && (pages.first().floor().isExact() || !budget.allowsLoadingAhead());
    }

    /// Keeps those of the first moment's entries that precede all in its pages, and moves the others there. If there
    /// are none, its first entry stays and waits for its repeats, so that no cut is in vain. Returns its size.
    private int cutPortion(Moment crowd) {
        moments.remove(nextTurn);
        forget(crowd);
        due = null;
        RecordOrder order = pages.order();
        Floor paged = pages.first().floor();
        Slice first = crowd.entry(0);
        hasPortion = paged.isAbove(first, order);
        AgendaPages.Writer writer = pages.writer(true, isOfSource);
        for (Slice entry : crowd.rest()) {
            if (hasPortion
                    ? paged.isAbove(entry, order)
                    : !Floor.of(entry, order).isAbove(first, order)) {
                keep(crowd.timeMs, entry);
            } else {
                writer.add(crowd.timeMs, entry);
            }
        }
        writer.flush();
        leftByCutBytes = requireNonNull(momentAt(nextTurn)).bytes();
        return crowd.size();
    }

    /// The entries for [#nextTurn], or null until they have been prepared.
    @Nullable
    Moment first() {
        Moment moment = next();
        return moment != null && moment.isSorted() ? moment : null;
    }

    /// Whether the entries for [#nextTurn] are few, and at hand.
    boolean isNextSparse() {
        Moment moment = next();
        return moment != null && !moment.isCrowded();
    }

    /// Whether the heap has many of them. Those in pages do not count.
    boolean isNextCrowded() {
        Moment moment = isQueueFirst() ? null : momentAt(nextTurn);
        return moment != null && moment.isCrowded();
    }

    /// The entries for [#nextTurn], in any order, or null if some are not on the heap.
    @Nullable
    Moment next() {
        unqueue(nextTurn);
        return awaitsPage() ? null : momentAt(nextTurn);
    }

    /// The moments up to `timeMs`, which must have been prepared, that may have an entry that starts with `prefix`.
    Collection<Moment> through(long timeMs, Slice prefix) {
        pinnedThroughTurn = Math.max(pinnedThroughTurn, Turn.ofRecords(timeMs));
        if (due == null && moments.size() <= FEW_MOMENTS) {
            return moments.headMap(Turn.ofRecords(timeMs), true).values();
        }
        if (due == null) {
            due = new DueIndex(moments);
        }
        return due.candidates(Turn.ofRecords(timeMs), prefix);
    }

    /// Removes `count` entries from the start of the [#first] moment.
    void remove(Moment first, int count) {
        first.removeFirst(count);
        if (first.size() == 0) {
            moments.pollFirstEntry();
            if (cover != null && !hasPortion) {
                cover.removeBuckets();
                forgetCover();
            }
            hasPortion = false;
            leftByCutBytes = 0;
            forget(first);
            onShrunk();
            findNext();
            if (due != null && nextTurn > due.throughTurn()) {
                due = null;
            }
        }
    }

    /// Removes timers from the heap, of which none may be due. Returns how many it looked at.
    int removeIf(Predicate<Slice> isUnwanted) {
        int seen = 0;
        for (Moment moment : List.copyOf(moments.values())) {
            if (Entries.isTimer(moment.entry(0))) {
                seen += moment.size();
                List<Slice> rest = new ArrayList<>();
                moment.rest().forEach(rest::add);
                if (rest.removeIf(isUnwanted)) {
                    moments.remove(Turn.ofTimers(moment.timeMs));
                    forget(moment);
                    due = null;
                    rest.forEach(timer -> keep(moment.timeMs, timer));
                }
            }
        }
        onShrunk();
        findNext();
        return seen;
    }

    /// The totals that have been applied for a time, or null if there are none.
    @Nullable
    BoundedCover coverAt(long timeMs) {
        return cover != null && cover.timeMs == timeMs ? cover : null;
    }

    /// Notes a total of the [#first] moment. See [BoundedCover#add].
    void addToCover(Entries total, Layout layout) {
        cover = cover != null ? cover : new BoundedCover(nextMs(), layout, cells, budget);
        cover.add(total);
    }

    private void forgetCover() {
        if (cover != null) {
            cover.repay();
            cover = null;
        }
    }

    boolean hasRoomForEarlyOutput() {
        return budget.allowsLoadingAhead();
    }

    /// See [Moment#setEarlyOutput].
    void keepEarlyOutput(Moment moment, long place, byte[] output) {
        long bytesBefore = moment.bytes();
        moment.setEarlyOutput(place, output);
        grow(moment.bytes() - bytesBefore);
        budget.makeRoom();
    }

    void dropEarlyOutput(Moment moment, int index) {
        grow(-moment.dropEarlyOutput(index));
    }

    /// For a moment that has left the heap.
    private void forget(Moment moment) {
        if (moment.equals(head)) {
            head = null;
            headTurn = Turn.NEVER;
        }
        if (moment.equals(later)) {
            later = null;
            laterTurn = Turn.NEVER;
        }
        grow(-(MOMENT_OVERHEAD_BYTES + moment.bytes() + (long) moment.added() * ENTRY_OVERHEAD_BYTES));
    }

    private void findNext() {
        unqueuedTurn = Math.min(moments.isEmpty() ? Turn.NEVER : moments.firstKey(), pages.firstTurn());
        nextTurn = Math.min(unqueuedTurn, queuedTurn());
    }

    /// The same as [#loadPages], for a turn whose entries are kept on the heap. Other bins make way for them.
    private int loadDuePages(long turn) {
        long usedBytes = budget.usedBytes();
        int loaded = loadPages(turn);
        budget.makeRoomFor(this, usedBytes);
        return loaded;
    }

    /// Brings back some of the pages that start by a turn, and returns how many. Those with exact floors behind a cold
    /// page are only asked for, since a portion would move them back.
    private int loadPages(long turn) {
        int loaded = 0;
        int readBytes = 0;
        boolean isBehindCold = false;
        ByteWriter bytes = new ByteWriter();
        for (Page page : pages.startingBy(turn, PAGES_PER_STEP)) {
            bytes.truncate(0);
            switch (cells.get(page.cell(), bytes)) {
                case COLD -> isBehindCold = true;
                case ABSENT -> throw new AssertionError(page + " is missing");
                case FOUND -> {
                    if (!isBehindCold || !page.floor().isExact()) {
                        takeBack(new Slice().set(bytes), turn);
                        pages.drop(page);
                        loaded++;
                    }
                }
            }
            readBytes += bytes.length();
            if (readBytes >= PAGE_BYTES_PER_STEP) {
                break;
            }
        }
        findNext();
        if (budget.isShared()) {
            offerIfGrown(); // Others may need the room before anything is added to it.
        }
        return loaded;
    }

    /// Takes in a page's entries. Those after the turn for which it was loaded go to the queue's front, if they can.
    private void takeBack(Slice page, long turn) {
        if (!isOfSource) {
            readEntries(new ByteReader().reset(page), this::keep);
            return;
        }
        EventQueue earlier = new EventQueue();
        long endTurn = queuedTurn();
        readEntries(new ByteReader().reset(page), (timeMs, entry) -> {
            long itsTurn = Turn.ofRecords(timeMs);
            if (itsTurn <= turn || itsTurn >= endTurn || !earlier.offer(timeMs, entry)) {
                keep(timeMs, entry);
            }
        });
        if (earlier.nextTurn() != Turn.NEVER) {
            EventQueue events = queue();
            long before = events.heapBytes();
            events.prepend(earlier);
            onQueued(events, before);
        }
    }

    /// Moves the later half of its entries to pages, or all if the budget says so, as far as they may leave.
    void spill() {
        long leftBytes = budget.takesAll(heapBytes) ? 0 : Math.max(heapBytes / 2, heapBytes - MOST_SPILLED_BYTES);
        ArrayDeque<Moment> leaving = new ArrayDeque<>();
        ArrayDeque<Slice> leavingQueue = new ArrayDeque<>();
        while (heapBytes > leftBytes) {
            long momentsTurn = moments.isEmpty() ? Long.MIN_VALUE : moments.lastKey();
            long queuesTurn = queue == null ? Long.MIN_VALUE : queue.latestTurn();
            long turn = Math.max(momentsTurn, queuesTurn);
            if (!mayLeave(turn)) {
                break;
            }
            preparedThroughMs = Math.min(preparedThroughMs, Turn.timeMs(turn) - 1);
            if (turn == momentsTurn) {
                Moment last = moments.pollLastEntry().getValue();
                forget(last);
                leaving.addFirst(last);
            } else {
                long before = queue().heapBytes();
                leavingQueue.addFirst(queue().removeLatest());
                grow(queue().heapBytes() - before);
            }
        }
        toPages(writer -> leaving.forEach(moment -> moment.rest().forEach(each -> writer.take(moment.timeMs, each))));
        toPages(writer -> leavingQueue.forEach(part -> readEntries(new ByteReader().reset(part), writer)));
        findNext();
        unspillableBytes = heapBytes > leftBytes ? heapBytes : 0;
        offerIfGrown();
    }

    /// @param entries gives them in the order of their turns
    private void toPages(Consumer<Taker> entries) {
        AgendaPages.Writer writer = pages.writer(false, isOfSource);
        entries.accept(writer::add);
        writer.absorbShortPage();
        writer.flush();
    }

    private boolean mayLeave(long turn) {
        return turn > pinnedThroughTurn && (Turn.timeMs(turn) > keptThroughMs || budget.isFarOverdrawn());
    }

    /// Takes the agenda as it is now, cheaply. The result writes it out, on any thread.
    Consumer<ByteWriter> capture() {
        Consumer<ByteWriter> index = pages.capture();
        List<Map.Entry<Long, Iterable<Slice>>> near = new ArrayList<>(moments.size());
        moments.values().forEach(moment -> near.add(Map.entry(moment.timeMs, moment.rest())));
        List<Slice> queued = queue == null ? List.of() : queue.share();
        return out -> {
            index.accept(out);
            queued.forEach(part -> part.copyTo(out));
            near.forEach(moment -> moment.getValue().forEach(entry -> writeEntry(out, moment.getKey(), entry)));
        };
    }

    /// Reads what a capture wrote, which takes up the rest of `in`.
    void restore(ByteReader in) {
        pages.restore(in);
        if (!pages.isEmpty()) {
            allocate();
        }
        findNext();
        readEntries(in, this::add);
    }

    @SuppressWarnings("ReferenceEquality") // An empty map of its own is kept.
    private void allocate() {
        if (moments == NO_MOMENTS) {
            moments = new TreeMap<>();
        }
    }
}
