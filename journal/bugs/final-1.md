# final-1: a job of 0.1.0 lost a transient field that a setter or creator works out

- **Found by** the outside check of the clients' record.
- **How it showed.** After the release upgrade, a total that a setter adds up went 50, 10, 10, 10 instead of 50, 60, 70, 80. Nothing was rejected, and `verify` passed.
- **Cause.** The fix of [K1-9](K1-9.md) kept a class on JSON only if a transient field was itself a JSON property. `Fields` calls no setter or creator.
- **Fix.** `FirstStoredCodec` goes on writing JSON if there is any transient field, at any depth. It does not look for setters, since code of another class may fill the field.
- **Cost.** More classes have K1-9's open limits, also one whose transient field is only a logger, or is added by an upgrade: linked sets and maps are sorted, and a put that would lose a private field is rejected. No stored form changes.
- **Test.** `FirstEditionTest`: `aSetterStillWorksOutATransientField`, `aCreatorStillWorksOutATransientFieldOfAnotherClass` and `aClassWithATransientFieldRejectsAPutThatWouldLoseAnother`. All three failed before the fix.
