# Spare forwarders

Under `Partitioning.ANY`, an event runs only once every lane has forwarded its misplaced records up to that time. Only each lane's first bin did that,
so one parked bin ([engine-4](bugs/engine-4.md)) or one slow worker ([A-1](bugs/A-1.md)) stopped the source.

## The design

The leader names a second writer for a lane whose first bin is silent, behind, or keeps other bins waiting. That writer runs an ordinary cursor with no bins, which sends the copies and reports.

- A copy follows from the lane alone. Under rules 6 the key's codec no longer runs before forwarding, since the owner could otherwise reject what the spare has sent.
- Each sender goes in the lane's order, from a place before which all copies are acknowledged. First copies therefore reach a home in order, and it drops the others.
- A place and a report hold only under the rollback that they name. A spare ends when it reads a new one, and starts from no checkpoint that still owes earlier copies.
- A resized job has no spare before its takeover, and no job has one before format 6. A spare stops at a final savepoint as any cursor does.

## Options

| Option | Verdict |
|---|---|
| Name a spare only while a bin waits for the frontier | Built, and not enough: nobody waits for a record that has not been forwarded. Forwarders now report five times a second, and silence counts too. |
| Start at the first bin's checkpoint | Only the fallback. With a warm standby it can be five minutes old, and the spare would send all those copies again. |
| A reader of its own, like `Reforwarding` | Not built. It would be one more place that has to date records, take in versions and pass over rolled-back ones exactly as a cursor does. |
| Always forward twice | Not built. It would end the short wait, but double all copies in steady state. |
| Have the spare run the key's codec | Not built. A codec that hangs would end each spare in turn. |
