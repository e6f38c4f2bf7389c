# K2-51: the probe that nobody waits was given slack

See [K1-44](K1-44.md) for the probe, [K1-45](K1-45.md) for seed 19332, and [K1-18](K1-18.md), which is open, for seed 4195699.
