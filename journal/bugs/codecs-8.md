# codecs-8: four kinds of JSON input were bent, or refused though good

- **Found by** calling the codec, in the outside test of users' jobs.
- **How it showed.** A property and its `@JsonAlias` could both come, and the later won. An `OptionalDouble` read `1e999` as infinity. `1450.0` was refused for a wrapper of a `long`. `@JsonEnumDefaultValue` had no effect.
- **Cause.** Jackson reads each of these by a path that our checks did not cover, and the last needs a setting.
- **Fix.** From rules 6 they follow the manual. An alias may repeat its property's value, since a producer that renames a property often sends both names for a while. A sink also ignored `@JsonFormat(shape = NUMBER)` on an `Instant` or its like, which now refuses a new job.
- **Cost.** The tokens of a class with aliases are buffered.
- **Test.** `JsonValuesTest`
