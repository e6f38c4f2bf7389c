# K1-28: two brokers that have everything wait for the third

See [K2-28](K2-28.md).
