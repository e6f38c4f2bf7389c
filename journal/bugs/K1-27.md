# K1-27: a killed job outlasts its sinks' retention

The same bug as [K2-9](K2-9.md).
