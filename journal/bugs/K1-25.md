# K1-25: A corrupt file is inherited by later checkpoints

Open. See [K2-6](K2-6.md).
