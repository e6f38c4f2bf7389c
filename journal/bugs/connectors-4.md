# connectors-4

See [core-4](core-4.md), which has the same cause.
