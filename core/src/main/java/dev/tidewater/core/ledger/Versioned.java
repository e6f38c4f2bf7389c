package dev.tidewater.core.ledger;

/// A ledger record that says which format the ledger has from there on. It is stored under that format's key, so that
/// a release which is too old stops at it, even where it would otherwise ignore the fields that it does not know.
public interface Versioned {
    /// See [dev.tidewater.core.model.Formats].
    int format();
}
