# record-2

See [record-1](record-1.md).
