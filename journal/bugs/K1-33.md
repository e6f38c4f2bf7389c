# K1-33: Another break of promise 4

See [K2-38](K2-38.md).
