# connectors-9

See [connectors-2](connectors-2.md).
