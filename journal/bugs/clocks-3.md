# clocks-3: a broker whose clock was set back does not restart while another is down

It is what the first fix of [clocks-2](clocks-2.md) left.

- **Found by** reading that fix. Neither case was run.
- **While another controller is absent,** a broker that restarted would have to wait for it, since every start compares disks. So it runs on with Kafka's waits, and if an election is needed, there may be none until the other is back.
  If the other dies during the restart, Kafka stops for as long, as with any two brokers down. If it returns with an empty or old disk, both wait for `go-on-without`.
  The restart itself opens that window. The outside check steps clocks and wipes disks independently, so a run can meet it.
- **While all brokers start,** the one with the latest metadata adds a record for each election that it wins in vain. If it gets over ten ahead before the restart, the other two disks look old, and the brokers ask for `go-on-without`.
  Naming one of the two is enough. By reading, that loses nothing while all three answer: a waiver only ends the wait, and the longest copy among all that answer is still taken.
- **Fix.** `SteadyClock` gives Kafka a time that follows the machine's clock forward, and runs on when that is set back. The logs and the coordinators of transactions and groups keep the machine's clock, since they store dates. The restart is deleted.
- **Not chosen.** Giving the steady time only to the classes that wait. Those are dozens, and pass their readings to each other, while the dates enter through four.
- **Cost.** Five more of Kafka's classes are changed at start. Until such a broker restarts, the metadata that it writes as the controllers' leader is dated ahead.
- **Tests.** `ClockSetBackTest` fails without the patch. `testing/outside-check/clocks-set-right.py` passed all four turns with no restart, and a killed broker was dropped in 2 to 3 s.
  It now also steps two clocks while the third broker is down, and checks the records' timestamps. The first form of that turn passed on 0.5.0 too, so it now demands that the two can create a topic.
  That form passed on 0.5.0 as well, so no run on a cluster has shown the stop itself.
