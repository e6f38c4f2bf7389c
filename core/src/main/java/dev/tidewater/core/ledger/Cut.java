package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/// Where one bin's output passes from a tenure to the next.
///
/// @param timeMs the logical time of the cut
/// @param ordinals for each of the [dev.tidewater.core.model.Series], the first record that the successor must send,
///     unless the current checkpoint
///     covers it
/// @param digests for each series, the digest of the records before that one, or 0 if it is not known
/// @param witnesses of later records in exchanges, which the successor sends again and must compute alike
/// @param sinkOffsets for each sink, an offset no later than the bin's first output after the cut; empty if not known
/// @param ceased whether its writer recorded it as it stopped, and no tenure has begun since
/// @param rejectsFrom for a bridge of the first format, the offset from which it had yet to send rejects, or 0 if
///     only their ordinal is known. Only a migration reads it.
public record Cut(
        long timeMs,
        List<Long> ordinals,
        List<Integer> digests,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Witness> witnesses,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> sinkOffsets,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonProperty("parked")
        boolean ceased,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long rejectsFrom) {
    /// A channel's first `count` records had this digest, and the last of them this time. In a replay check, it
    /// may name any series in place of a channel.
    public record Witness(int channel, long count, int digest, long timeMs) {}

    public Cut {
        witnesses = Objects.requireNonNullElse(witnesses, List.of());
        sinkOffsets = Objects.requireNonNullElse(sinkOffsets, List.of());
    }

    public Cut(long timeMs, List<Long> ordinals, List<Integer> digests) {
        this(timeMs, ordinals, digests, List.of(), List.of(), false, 0);
    }

    /// The same cut, at a time no earlier than `leastMs`.
    public Cut notBefore(long leastMs) {
        return new Cut(Math.max(timeMs, leastMs), ordinals, digests, witnesses, sinkOffsets, ceased, rejectsFrom);
    }

    /// The same cut with other counts. A witness that those have passed tells nothing more, and is left out.
    public Cut withOutput(List<Long> newOrdinals, List<Integer> newDigests, List<Witness> seen) {
        List<Witness> later = seen.isEmpty()
                ? List.of()
                : seen.stream()
                        .filter(witness -> witness.count() >= newOrdinals.get(witness.channel()))
                        .toList();
        return new Cut(timeMs, newOrdinals, newDigests, later, sinkOffsets, ceased, rejectsFrom);
    }

    public Cut withoutOutput() {
        int channels = ordinals.size();
        return new Cut(
                timeMs,
                Collections.nCopies(channels, 0L),
                Collections.nCopies(channels, 0),
                List.of(),
                sinkOffsets,
                ceased,
                0);
    }

    /// The same cut, with no later output to be looked for before these offsets.
    public Cut scannedFrom(List<Long> offsets) {
        List<Long> later = IntStream.range(0, offsets.size())
                .mapToObj(sink -> Math.max(offsets.get(sink), sinkOffsets.isEmpty() ? 0 : sinkOffsets.get(sink)))
                .toList();
        return new Cut(timeMs, ordinals, digests, witnesses, later, ceased, rejectsFrom);
    }

    /// The cut of a bin whose output has ceased, once its writer has been fenced at these offsets.
    Cut ceasedBefore(List<Long> fences) {
        return new Cut(timeMs, ordinals, digests, witnesses, fences, true, rejectsFrom);
    }
}
