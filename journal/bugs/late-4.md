# late-4: misplaced records count late if a worker is away when the new rules begin

**Open.** It is a wider trigger of what is left of [core-1](core-1.md).

- **Found by** the outside check of clients' records, on the fixes of 0.4.0.
- **How it showed.** A job of 0.3.0 got misplaced records all the time, and was upgraded. Its worker was killed for 8 s, 0.5 s before the new version's time.
  In two runs of two, 145 and 160 inputs from after that time counted once, but up to 12 s late. With the kill 4 s after that time, none did.
- **Cause.** An upgraded source begins as independent, since `showsStrays` ignores undated copies. A lane with no misplaced record of its own runs through its backlog before it hears of the others'.
- **Fix.** None has been tried, and no test of the project shows it yet.
