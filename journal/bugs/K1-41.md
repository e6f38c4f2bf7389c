# K1-41: `up --set` took a password

See [guards-8](guards-8.md).
