package dev.tidewater.state.format;

/// What a manifest says about a run: an immutable sequence of cells in hash order, followed by a [RunIndex].
///
/// @param id random, and the same wherever these bytes are copied
/// @param checksum of all `length` bytes
/// @param cells how many it holds, `removals` included
public record RunInfo(
        long id, Range range, int length, int checksum, int indexLength, int indexChecksum, int cells, int removals) {
    public int indexOffset() {
        return length - indexLength;
    }
}
