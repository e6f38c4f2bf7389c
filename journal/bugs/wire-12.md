# wire-12

See [J-8](J-8.md).
