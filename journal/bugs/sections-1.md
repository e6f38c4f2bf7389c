# sections-1: a section that named no node was ignored

- **Found by** the outside test of the guards and the console, by reading.
- **How it showed.** An `input-retention` under `[coordinator]` applied to no coordinator, and nothing said so.
- **Cause.** Each node looked only for its own name.
- **Fix.** A node refuses a heading that is its role, in the singular or the plural, or a word such as `all` or `default`, unless that is its own name. A local cluster refuses any heading but `ROLE-N`.
- **What no node can tell.** On many machines, `[wroker-1]` may be a slip or the name of a node that has yet to start.
- **Cost.** A cluster with one node named `worker` that has a section, beside other workers, must rename that node.
- **Tests.** `LaunchTest.aSectionForSeveralNodesIsRefused` and `LocalConfigTest`.
