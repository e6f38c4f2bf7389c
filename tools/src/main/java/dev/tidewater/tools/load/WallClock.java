package dev.tidewater.tools.load;

import java.time.Instant;

/// The clock that latency is measured on. Windows' latency starts at a broker's stamp, so it has to be the wall clock.
final class WallClock {
    private WallClock() {}

    static long nowUs() {
        return us(Instant.now());
    }

    static long us(Instant time) {
        return time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
    }
}
