# K2-44: Another break of promise 4

See [K2-38](K2-38.md).

- **Test.** None that is expected to fail. These runs were never traced, so there is no cause for the simulator to show.
