# K1-44: A gap in the checks

**Open.** See [K1-39](K1-39.md).
