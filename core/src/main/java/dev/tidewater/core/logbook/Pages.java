package dev.tidewater.core.logbook;

import dev.tidewater.core.logbook.Logbook.Page;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A logbook's pages, by their subjects.
public final class Pages {
    /// Terms can go back with the cluster's ledger, but no page is written then until the next acceptance.
    public static final Comparator<Page> BY_LEADER = Comparator.comparingInt(Page::acceptances)
            .thenComparingLong(page -> page.editionOrFirst().term());

    private static final Comparator<Page> BY_AGE =
            BY_LEADER.thenComparingLong(page -> page.editionOrFirst().sequence());

    private final Map<String, NavigableSet<Page>> bySubject = new TreeMap<>();

    public Pages(List<Logbook.Entry> entries) {
        entries.stream().filter(Page.class::isInstance).map(Page.class::cast).forEach(this::add);
    }

    public void add(Page page) {
        NavigableSet<Page> all = bySubject.computeIfAbsent(page.subject(), _ -> new TreeSet<>(BY_AGE));
        all.removeIf(old -> old.name().equals(page.name()));
        all.add(page);
    }

    public void remove(Page page) {
        bySubject.computeIfPresent(page.subject(), (_, all) -> all.remove(page) && all.isEmpty() ? null : all);
    }

    /// Oldest first.
    public List<Page> about(String subject) {
        NavigableSet<Page> all = bySubject.get(subject);
        return all == null ? List.of() : List.copyOf(all);
    }

    public @Nullable Page newest(String subject) {
        List<Page> all = about(subject);
        return all.isEmpty() ? null : all.getLast();
    }

    /// Those whose landmarks count. One from before an acceptance gives way, since it may be a clone's.
    public Stream<Page> inForce() {
        return bySubject.values().stream()
                .flatMap(all -> all.stream()
                        .filter(page -> page.acceptances() == all.getLast().acceptances()));
    }
}
