# K2-32: Nodes failed at start on a port that was taken

- **Found by** two runs of `chaos` and two of `bench`, on a shared machine.
- **How it showed.** A node could not bind its port, and the run failed.
- **Cause.** Those runs left no trace of who had the port. By reading, there is one way with default ports: a run chose one of 120 blocks that was free at that moment, and so could take the block of
  another run whose nodes were down or had yet to start. Those blocks lie below the range of outgoing connections.
- **Fix.** The process that chooses a block keeps its last port. A `--base-port` of the user's own is checked at each start, as before, and a port that is taken is named.
- **Cost.** At most 120 such blocks on a machine.
- **Test.** `PortsTest`. The original failures were not reproduced.
