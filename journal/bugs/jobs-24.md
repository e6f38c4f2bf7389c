# jobs-24: an upgrade gave one key another's state

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** An enum in a key, written as a number, was put in another order. The check found nothing, and two constants had equal bytes. No cluster was used.
- **Cause.** A form knew a constant only by how it is written on its own.
- **Fix.** A form has each constant's name beside its spelling, and its place if a property has a `@JsonFormat`, or holds it in a container within a key.
- **Cost.** There, new constants must come last.
- **Test.** `UpgradeMeaningTest.aKeysConstantsKeepTheirPlacesWhereTheBytesShowThem`
