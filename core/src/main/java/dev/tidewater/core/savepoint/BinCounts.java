package dev.tidewater.core.savepoint;

import java.util.List;
import java.util.Map;

/// What a bin had counted at a savepoint's time. It means nothing in another layout.
///
/// @param produced how many records it had produced in each of its stage's [dev.tidewater.core.model.Series]
/// @param copied for each partition of a bridged topic, the offset of the last record that the bin has taken
public record BinCounts(int bin, List<Long> produced, List<Integer> digests, Map<Integer, Long> copied) {}
