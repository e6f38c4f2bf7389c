# order-2: A good input stopped its bin on a replay with cold state

See [order-1](order-1.md).
