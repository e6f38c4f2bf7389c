package dev.tidewater.core.state;

/// The files that a checkpoint names, as a standby compares them with its own.
@FunctionalInterface
public interface Listing {
    /// Makes the checkpoint the base of a bin that has dropped its own. The bin counts again on those of its
    /// files that the checkpoint names too. No checkpoint of the bin may be under way.
    ///
    /// Returns the bytes of the bin's *lasting* files in the checkpoint that it does not have. Those were in
    /// the store by an earlier checkpoint already, and so are likely to stay.
    long rebase(int bin, BinState state);
}
