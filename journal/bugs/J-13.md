# J-13: A `skip` that should be refused did not end

**Open.**

- **Found by** [the fault scripts](../script-runs.md), in the scenes `forced-bridged` and `forced-timer`.
- **How it showed.** The command had not ended after 150 s. Both scenes ran in the same three minutes on starved cores, and their brokers timed out too.
- **Cause.** Not known. Starvation is likely, but not proved.
- **Test.** None. A test that withheld the processor or the brokers would make any command wait, and so would not show a bug.
