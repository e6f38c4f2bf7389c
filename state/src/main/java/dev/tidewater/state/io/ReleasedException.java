package dev.tidewater.state.io;

import java.io.IOException;

/// A run was merged away or its bin closed while somebody who did not hold it was reading.
public final class ReleasedException extends IOException {
    public ReleasedException() {
        super("the run is no longer in use");
    }
}
