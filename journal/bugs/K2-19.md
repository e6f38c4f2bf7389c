# K2-19: A stall on a starved machine

**Open** where the machine is starved. The four seeds pass on a quiet one: see [K1-16](K1-16.md).
