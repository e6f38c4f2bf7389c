package dev.tidewater.core.ledger;

import java.util.List;

/// Where one bin's output passes from a tenure to the next.
///
/// @param timeMs the logical time of the cut
/// @param ordinals for each channel, the first record that the successor must send, unless the current checkpoint
///     covers it
/// @param digests for each channel, the digest of the records before that one, or 0 if it is not known
public record Cut(long timeMs, List<Long> ordinals, List<Integer> digests) {}
