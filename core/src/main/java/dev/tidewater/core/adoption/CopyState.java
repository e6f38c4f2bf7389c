package dev.tidewater.core.adoption;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.Json;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A record of a [CopyLog]. Each says all that there is to know, so only the last that counts has to be read.
///
/// @param at it counts only at this offset, so its author knew all that came before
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
        Consent consent) {
    /// That of an empty log.
    public static final CopyState NONE = new CopyState(-1, null, List.of(), CopyPosition.START, null, Consent.UNASKED);

    /// An operator's word that copying may go on, although that could repeat or miss records.
    public enum Consent {
        UNASKED,
        AWAITED,
        GIVEN
    }

    /// Null unless the record counts.
    public static @Nullable CopyState of(LogRecord record) {
        CopyState state = Json.read(record.value().toArray(), CopyState.class);
        return state.at == record.offset() ? state : null;
    }

    boolean isHeldBy(long producer) {
        return holder != null && holder == producer;
    }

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
