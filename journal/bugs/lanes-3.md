# lanes-3: `down` failed once a source had gained partitions

The review of replaced tests found it. In `experiments/resizes/run RELEASE meddled`, `tidewater down` said that no worker could record where its output ends.
It came with the fix of [lanes-2](lanes-2.md), and no release had it.

That fix halts all lanes when a source grows. A stopping worker recorded nothing in a halted lane, because until then a halt had meant that the lane's logs might have lost records.

## The fix

The leader's `LossNotice` now says whether nothing is lost: every open sighting is of added partitions, no acceptance has begun, and no final stop has been lost.
A worker then records where its output ends, as in any stop. It still records nothing in a lane that was halted while a real loss was open, or in which it has seen one itself, so `down` still fails then.

It costs one field in a message. Earlier workers ignore it, and a notice from an earlier leader counts as one of a loss. Nothing that is stored changes.

| Option | Why not |
|---|---|
| Let `down` pass over halted lanes | It would call a stop clean although the next owners need the sinks. |
| Record the end in every halted lane | After a real loss, the record could vouch for output that is gone. |
| Let the worker decide from the source's partitions | Only the leader may know that records are lost as well. |

The field was first a `Boolean`. The simulator passed, but a real node did not start, since its warm-up has no sample of that type.

`GrownSourceTest` stops the halted job twice and then takes it back. It also shows that a stop is not clean if a sink has lost records too.
