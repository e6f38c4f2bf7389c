# operator-1

See [connectors-1](connectors-1.md).
