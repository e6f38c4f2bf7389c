# K2-24: A failure at scale

**Open.** See [K2-23](K2-23.md).
