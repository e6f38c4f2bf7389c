# K1-32: Another break of promise 4

See [K2-38](K2-38.md).

- **Test.** None that is expected to fail. The cases with a known cause are tested as [K2-39](K2-39.md). The others were never traced, or had a starved machine or a shared disk.
