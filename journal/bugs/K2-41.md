# K2-41: Another break of promise 4

See [K2-38](K2-38.md).

- **Test.** None that is expected to fail. The likely cause is the processor time that starting thousands of tenures takes, and the simulator charges no time for the engine's own work.
