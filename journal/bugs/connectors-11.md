# connectors-11

See [connectors-10](connectors-10.md).
