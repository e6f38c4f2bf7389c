# connectors-7

See [connectors-2](connectors-2.md).
