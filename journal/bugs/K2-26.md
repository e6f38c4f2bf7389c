# K2-26: A wait for a slow store

**Open.** See [K2-20](K2-20.md).
