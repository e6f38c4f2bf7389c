# K1-4: a woken writer doubled output

The same bug as [K2-10](K2-10.md).
