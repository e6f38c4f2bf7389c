# stern-2: the copy for a merge asks more of a total than 0.3.0 did

- **Found by** the outside test of the fix to [berth-3](berth-3.md).
- **How it showed.** After the upgrade, a fresh total that was null or had a lambda as its comparator was rejected. A presized `HashSet` changed its order, and a list that two fields shared became two.
- **Cause.** [jobs-14](jobs-14.md)'s fix copies each fresh total through its codec, as a window's first total always was.
- **Not changed.** Without the copy, windows count wrongly. It is kept as a cost of that fix, and the changelog has the upgrade step.

## Two fields that share an object

State is stored as a value, so they come back as two, and the manual of every release has said so. Both ways to change that were weighed, and each breaks a job that is right today.

- **Refusing the value** rejects the input of a job that puts one list into two fields and never changes it, such as `new Pair(empty, empty)`.
- **Keeping the sharing** changes the results of a job that stores `previous = current` and goes on to change `current` at its next event, as the manual allows. Equal values would also get different bytes, and each write would pay for a table of identities.

`SharedFieldsTest` pins the case as a known bug.

## What `JobTester` refuses

The sharing matters only once the job changes one of the two copies in place. `SharedParts` notes the places that held one object at a `put`, carries that through later reads and puts, and fails the test at such a change.
Failing at the `put` itself would refuse every `new Session(event, event)`. A job that relies on the copying is right on a cluster, and its test now asks for an explicit copy.

It sees values that `Codecs.json` stores for a function, and no total, no value with a time to live and none between stages, since those are bytes by the time that the tester gets them. A cluster refuses nothing, as that would cost each write a table of identities. `SharedPartsTest` has the cases.
