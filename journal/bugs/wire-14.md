# wire-14: under ACLs, a job is given another job's sink

- **Found by** the outside test of clients and formats.
- **How it shows.** The second job was created, and its output stopped after a kill.
- **Cause.** `TopicClaims` finds other jobs only among the topics that it may read.
- **Open.** No fix has been tried. The claim has to lie where both jobs can see it, such as in the sink.
- **Test.** `ClaimsUnderAclsTest`, which is expected to fail
