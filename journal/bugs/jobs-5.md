# jobs-5: a new field's initializer was not run

- **Found by** the outside test of users' jobs.
- **How it showed.** After an accepted upgrade a new list was null in stored values, and every input of their keys was rejected.
- **Cause.** A class with no constructor without arguments is made without running any of its code.
- **Fix.** Such a class may gain no field. The refusal asks for that constructor.
- **Cost.** It is asked for even if the field has no initializer.
- **Test.** `UpgradeMeaningTest.stateGainsAFieldOnlyIfStoredValuesAreKnownToGetItsStart`
