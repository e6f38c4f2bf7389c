# rows-3: changes that were read ahead filled the leader's heap

- **Found by** the outside test of the fixes to tables. It was in no release.
- **How it showed.** Five million changes of six bytes took 900 MB, and two such tables ended the leader.
- **Cause.** The budget of [inflow-3](inflow-3.md)'s fix counted only keys and values.
- **Fix.** Each change counts 128 bytes more, as a row does. So at most about 250,000 are read ahead.
- **Test.** `ProspectTest`
