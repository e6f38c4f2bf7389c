# K2-19: A stall on a starved machine

**Open.** See [K1-16](K1-16.md).
