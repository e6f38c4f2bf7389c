package dev.tidewater.tools.load;

import java.time.Instant;

/// The clock that latency is measured on. Windows' latency starts at a broker's stamp, so it has to be the wall clock.
final class WallClock {
    private WallClock() {}

    static long nowUs() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }
}
