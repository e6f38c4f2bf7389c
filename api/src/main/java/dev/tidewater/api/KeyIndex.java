package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// The keys of a [SortedMapState] in order, as a B+ tree whose pages are entries of state.
///
/// A page is split when it is full, and removed when it is empty, but never merged. The height is thus logarithmic in
/// the number of keys that were added since the map was last empty, and an empty map leaves no state.
final class KeyIndex<M extends Comparable<? super M>> {
    /// A change writes a whole page, and each level may cost a read from disk.
    private static final int PAGE_KEYS = 32;

    private static final long ROOT = 0;

    /// A leaf has no children. Any other page has one more than it has keys, and each key is the least that the child
    /// after it may hold. Keys are decoded only to be compared.
    ///
    /// @param lastNumber in the root, the highest number that a page has had
    record Page(long lastNumber, List<byte[]> keys, List<Long> children) {
        private static final Codec<List<Long>> NUMBERS = Codecs.listOf(Codecs.longs());
        static final Codec<Page> CODEC = Codecs.mapped(
                Stamped.codec(Codecs.listOf(Codecs.bytes())),
                stored -> {
                    List<Long> children = Codecs.decode(NUMBERS, stored.value().removeLast());
                    return new Page(stored.stamp(), stored.value(), children);
                },
                page -> {
                    List<byte[]> parts = new ArrayList<>(page.keys);
                    parts.add(Codecs.encode(NUMBERS, page.children));
                    return new Stamped<>(page.lastNumber, parts);
                });

        boolean isLeaf() {
            return children.isEmpty();
        }
    }

    private final MapState<Long, Page> pages;
    private final Codec<M> keyCodec;
    private final Context<?, ?> context;

    KeyIndex(MapState<Long, Page> pages, Codec<M> keyCodec, Context<?, ?> context) {
        this.pages = pages;
        this.keyCodec = keyCodec;
        this.context = context;
    }

    /// The nearest few keys beyond `from`, nearest first. It is empty only if there are none.
    ///
    /// @param from null to begin at the very start or end
    List<M> beyond(@Nullable M from, boolean inclusive, boolean ascending) {
        return beyond(root(), from, inclusive, ascending).stream()
                .map(this::decode)
                .toList();
    }

    private List<byte[]> beyond(Page page, @Nullable M from, boolean inclusive, boolean ascending) {
        int size = page.keys.size();
        int edge = ascending ? 0 : size;
        int at = from == null ? edge : rank(page, from, !page.isLeaf() || inclusive != ascending);
        if (page.isLeaf()) {
            return ascending
                    ? page.keys.subList(at, size)
                    : page.keys.subList(0, at).reversed();
        }
        List<byte[]> found = List.of();
        for (; found.isEmpty() && at >= 0 && at <= size; at += ascending ? 1 : -1) {
            found = beyond(read(page.children.get(at)), from, inclusive, ascending);
        }
        return found;
    }

    /// Adds a key that has no entry yet.
    void add(M key) {
        Page root = root();
        long lastNumber = add(ROOT, root, key, root.lastNumber);
        if (root.keys.size() > PAGE_KEYS) {
            Page full = root;
            root = new Page(0, new ArrayList<>(), new ArrayList<>(List.of(++lastNumber)));
            split(root, 0, full, ++lastNumber);
        }
        if (lastNumber != root.lastNumber) {
            write(ROOT, new Page(lastNumber, root.keys, root.children));
        }
    }

    /// Leaves it to the caller to split the page, and returns the highest number that a page has had.
    private long add(long number, Page page, M key, long lastNumber) {
        int at = rank(page, key, true);
        if (page.isLeaf()) {
            if (at > 0 && decode(page.keys.get(at - 1)).compareTo(key) == 0) {
                throw new IllegalArgumentException(
                        "two keys of the sorted map '%s' compare as equal, but have different bytes"
                                .formatted(pages.name()));
            }
            page.keys.add(at, Codecs.encode(keyCodec, key));
            write(number, page);
            return lastNumber;
        }
        Page child = read(page.children.get(at));
        long last = add(page.children.get(at), child, key, lastNumber);
        if (child.keys.size() > PAGE_KEYS) {
            split(page, at, child, ++last);
            write(number, page);
        }
        return last;
    }

    private void split(Page parent, int at, Page child, long newNumber) {
        int half = PAGE_KEYS / 2;
        List<byte[]> keys = cut(child.keys, half);
        parent.keys.add(at, child.isLeaf() ? keys.getFirst() : keys.removeFirst());
        parent.children.add(at + 1, newNumber);
        write(newNumber, new Page(0, keys, child.isLeaf() ? List.of() : cut(child.children, half + 1)));
        write(parent.children.get(at), child);
    }

    private static <T> List<T> cut(List<T> list, int from) {
        List<T> tail = list.subList(from, list.size());
        List<T> taken = new ArrayList<>(tail);
        tail.clear();
        return taken;
    }

    /// Removes a key that has an entry.
    void remove(M key) {
        Page root = root();
        remove(ROOT, root, key);
        while (root.children.size() == 1) {
            Page only = read(root.children.getFirst());
            delete(root.children.getFirst());
            root = new Page(root.lastNumber, only.keys, only.children);
            write(ROOT, root);
        }
    }

    /// Returns whether the page is gone.
    private boolean remove(long number, Page page, M key) {
        int at = rank(page, key, true);
        if (!page.isLeaf()) {
            if (!remove(page.children.get(at), read(page.children.get(at)), key)) {
                return false;
            }
            page.children.remove(at);
        }
        if (!page.keys.isEmpty()) {
            page.keys.remove(Math.max(0, at - 1));
        }
        boolean isEmpty = page.keys.isEmpty() && page.children.isEmpty();
        if (isEmpty) {
            delete(number);
        } else {
            write(number, page);
        }
        return isEmpty;
    }

    /// Removes all pages, level by level so that each level is fetched together, and shows the keys that they had.
    void clear(Consumer<M> visitor) {
        List<Long> level = context.get(pages, ROOT) == null ? List.of() : List.of(ROOT);
        while (!level.isEmpty()) {
            level.forEach(number -> context.expect(pages, number));
            List<Long> below = new ArrayList<>();
            for (long number : level) {
                Page page = read(number);
                below.addAll(page.children);
                if (page.isLeaf()) {
                    page.keys.forEach(key -> visitor.accept(decode(key)));
                }
                delete(number);
            }
            level = below;
        }
    }

    /// How many of a page's keys are less than this one, or also equal to it.
    private int rank(Page page, M key, boolean countsEqual) {
        int low = 0;
        int high = page.keys.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = decode(page.keys.get(middle)).compareTo(key);
            if (order < 0 || (order == 0 && countsEqual)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private M decode(byte[] key) {
        return Codecs.decode(keyCodec, key);
    }

    private Page root() {
        Page root = context.get(pages, ROOT);
        return root == null ? new Page(ROOT, new ArrayList<>(), List.of()) : root;
    }

    private Page read(long number) {
        return requireNonNull(context.get(pages, number));
    }

    private void write(long number, Page page) {
        context.put(pages, number, page);
    }

    private void delete(long number) {
        context.remove(pages, number);
    }
}
