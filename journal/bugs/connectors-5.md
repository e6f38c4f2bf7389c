# connectors-5

See [connectors-6](connectors-6.md).
