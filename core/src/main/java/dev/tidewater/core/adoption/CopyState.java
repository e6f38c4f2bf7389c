package dev.tidewater.core.adoption;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How far one staged partition has been copied, as its *copy log* says.
///
/// @param holder the producer id that may copy, or null once the last has released the partition
/// @param unfenced earlier holders that have not released it, and have yet to be fenced
/// @param trouble why copying last failed, until it has got further
@JsonInclude(JsonInclude.Include.NON_NULL)
public record CopyState(
        long at,
        @Nullable Long holder,
        List<Long> unfenced,
        CopyPosition position,
        @Nullable String trouble,
        Consent consent)
        implements Placed<CopyState> {
    /// That of an empty log.
    public static final CopyState NONE = new CopyState(-1, null, List.of(), CopyPosition.START, null, Consent.UNASKED);

    /// An operator's word that copying may go on, although that could repeat or miss records.
    public enum Consent {
        UNASKED,
        AWAITED,
        GIVEN
    }

    public static StateLog<CopyState> follow(Log log, Partition copyLog) {
        return new StateLog<>(log, copyLog, CopyState.class, NONE);
    }

    /// Null unless the record counts.
    public static @Nullable CopyState of(LogRecord record) {
        return Placed.of(record, CopyState.class);
    }

    boolean isHeldBy(long producer) {
        return holder != null && holder == producer;
    }

    @Override
    public CopyState placedAt(long offset) {
        return new CopyState(offset, holder, unfenced, position, trouble, consent);
    }

    CopyState claimedBy(long producer, @Nullable String lastFailure) {
        List<Long> earlier = Stream.concat(unfenced.stream(), Stream.ofNullable(holder))
                .distinct()
                .toList();
        boolean isNews = lastFailure != null && consent == Consent.UNASKED;
        return new CopyState(at, producer, earlier, position, isNews ? lastFailure : trouble, consent);
    }

    /// For a holder that has fenced all earlier ones.
    CopyState movedTo(CopyPosition next) {
        String lasting = next.offset() > position.offset() || consent != Consent.UNASKED ? null : trouble;
        return new CopyState(at, holder, List.of(), next, lasting, Consent.UNASKED);
    }

    CopyState released() {
        return new CopyState(at, null, unfenced, position, trouble, consent);
    }

    CopyState awaitingConsentTo(String obstacle) {
        return new CopyState(at, holder, unfenced, position, obstacle, Consent.AWAITED);
    }

    public CopyState withConsent() {
        return new CopyState(at, holder, unfenced, position, trouble, Consent.GIVEN);
    }
}
