# K1-30: Uploads to a slow store may never finish

See [K2-25](K2-25.md).
