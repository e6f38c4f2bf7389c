# clocks-3: a broker whose clock was set back does not restart while another is down

**Open.** It is what the fix of [clocks-2](clocks-2.md) leaves.

- **Found by** reading that fix. Neither case was run.
- **While another controller is absent,** a broker that restarted would have to wait for it, since every start compares disks. So it runs on with Kafka's waits, and if an election is needed, there may be none until the other is back.
  If the other dies during the restart, Kafka stops for as long, as with any two brokers down. If it returns with an empty or old disk, both wait for `go-on-without`.
  The restart itself opens that window. The outside check steps clocks and wipes disks independently, so a run can meet it.
- **While all brokers start,** the one with the latest metadata adds a record for each election that it wins in vain. If it gets over ten ahead before the restart, the other two disks look old, and the brokers ask for `go-on-without`.
  Naming one of the two is enough. By reading, that loses nothing while all three answer: a waiver only ends the wait, and the longest copy among all that answer is still taken.
- **What would end it.** Kafka would have to time these waits by a monotonic clock. Tidewater's brokers get no new patches of Kafka's classes.
- **Test.** `ClockSetBackTest` shows one of the controller's waits alone.
