# logic-4: a missing `Optional` was null in a class

- **Found by** the outside test of users' jobs.
- **How it showed.** A charge with no coupon was rejected with a `NullPointerException`, unless its class was a record.
- **Cause.** Jackson gives absent values only to a creator's arguments.
- **Fix.** From rules 6, `AbsentFields` sets each `Optional` field that is null in a new object to empty, before Jackson sets the properties.
- **Cost.** One read of each such field.
- **Test.** `JsonFieldsTest.aMissingOptionalIsEmptyInAClassToo`
