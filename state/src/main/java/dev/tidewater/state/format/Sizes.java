package dev.tidewater.state.format;

/// How large files get. Tests and simulations shrink these, to reach every case with little data.
///
/// @param shardBytes a shard is split when one of its runs is larger
/// @param packBytes smaller runs share files of about this size
public record Sizes(int shardBytes, int packBytes) {
    public static final Sizes DEFAULT = new Sizes(16 << 20, 16 << 20);

    /// Whether a run gets a file to itself, which can then be deleted the moment that the run is merged away.
    public boolean standsAlone(long runBytes) {
        return runBytes >= packBytes / 4;
    }

    /// Up to this many bytes, a takeover is over sooner by copying its runs than by reading the cells that it needs. A
    /// store takes about as long over a cell as over a chunk, and a replay asks for thousands of cells.
    public long quickCopyBytes() {
        return 4L * packBytes;
    }

    /// Whether a pack's worth of extras is so small that it goes in the manifest instead, which saves a file.
    public boolean fitsInManifest(long extrasBytes) {
        return extrasBytes <= packBytes / 256;
    }
}
