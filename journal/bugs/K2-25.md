# K2-25: A wait for a slow store

**Open.** See [K2-20](K2-20.md).
