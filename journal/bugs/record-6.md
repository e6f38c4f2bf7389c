# record-6

See [record-1](record-1.md).
