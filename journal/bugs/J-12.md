# J-12: One of Tidewater's own brokers stopped or stayed away

**Open.**

- **Found by** [the outside check](../release-check-0.5.0.md) and a fault script, on busy machines.
- **How it showed.** It happened four times. One broker shut down with no error in its log after all clocks had been an hour ahead. One was missing for over a minute after its faults had ended (seed 96004), one stayed behind for two minutes (seed 93001), and one of 0.4.0 was away for six minutes.
- **Cause.** Not known. Wrong clocks came before some of them, but [clocks-2](clocks-2.md) does not explain seed 96004.
- **Test.** None. A test that stopped a broker itself would show its own fault, and not this one.
