# connectors-3

See [connectors-2](connectors-2.md).
