# jobs-20: a record gained a field that its constructor needs

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** The check found nothing, and stored values could not be read. No cluster was used.
- **Cause.** If a constructor refused the check's sample values, any new field passed.
- **Fix.** Then only an `Optional` passes, since an empty one is a proper value of its type.
- **Cost.** A record that checks its values closely can gain only such fields. One that insists on a present `Optional` and also refuses the samples still passes.
- **Test.** That of [jobs-5](jobs-5.md).

**Ended in 0.6.0.** If a record refuses the samples, the check reads its constructor's code. An `Optional` passes only if that does no more than check it for null and keep it. Any other needs a `@Default`, in which `null` stands for an empty one (`AddedFieldsTest`).
