# wire-16: Describe on all topics kept a job from being created

- **Found by** the outside test of clients and formats.
- **How it showed.** `up` waited 60 s for another job's record, and failed.
- **Cause.** `TopicClaims` read the record of every job that it could see.
- **Fix.** It asks Kafka first whether it may read that.
- **Cost.** Such a job's claims are not checked, which is [wire-14](wire-14.md).
- **Test.** `ClaimsUnderAclsTest`
