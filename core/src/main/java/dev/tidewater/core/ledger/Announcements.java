package dev.tidewater.core.ledger;

import dev.tidewater.core.model.JobVersion;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Gives one reader of a lane the versions that its rollbacks announce, as the reader comes to their offsets.
public final class Announcements {
    private record Placed(long offset, JobVersion version) {}

    private final Queue<Placed> coming;

    public Announcements(Rewinds rewinds) {
        coming = rewinds.rollbacks().stream()
                .flatMap(rollback -> Stream.ofNullable(rollback.announced()))
                .flatMap(each -> each.versions().stream().map(version -> new Placed(each.offset(), version)))
                .sorted(Comparator.comparingLong(Placed::offset))
                .collect(Collectors.toCollection(ArrayDeque::new));
    }

    /// The offset at which the next one comes, or [Long#MAX_VALUE].
    public long nextOffset() {
        Placed next = coming.peek();
        return next == null ? Long.MAX_VALUE : next.offset();
    }

    /// Takes the next version that comes before the record at an offset, or gives null.
    public @Nullable JobVersion pollBefore(long offset) {
        Placed next = coming.peek();
        return next == null || next.offset() > offset ? null : coming.remove().version();
    }
}
