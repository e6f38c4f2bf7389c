package dev.tidewater.core.control;

/// How much a slow writer is to keep. The later ones are worse.
public enum Slowness {
    /// As much as it can carry.
    COSTLY,
    /// Nothing, if the others have room, since it is late whatever it has to do.
    ERRATIC,
    /// Nothing, since it does next to no work.
    CRIPPLED
}
