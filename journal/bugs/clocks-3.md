# clocks-3: a broker whose clock was set back does not restart while another is down

**Open.** It is what the fix of [clocks-2](clocks-2.md) leaves. Nothing is lost.

- **Found by** reading that fix. Neither case was run.
- **While another controller is absent,** a broker that restarted would have to wait for it, since every start compares disks. So it runs on with Kafka's waits, and if an election is needed, there may be none until the other is back.
  If the other dies during the restart, Kafka stops for as long, as with any two brokers down.
- **While all brokers start,** the one with the latest metadata adds a record for each election that it wins in vain. If it gets over ten ahead before the restart, the other two disks look old, and the brokers ask for `go-on-without`.
- **What would end it.** Kafka would have to time these waits by a monotonic clock. Tidewater's brokers get no new patches of Kafka's classes.
- **Test.** `ClockSetBackTest` shows one of the controller's waits alone.
