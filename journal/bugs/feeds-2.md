# feeds-2: a JSON `Date` dropped the text that follows its pattern

- **Found by** the outside test of feeds and codecs.
- **How it showed.** With a pattern that ends at the seconds, `10:00:00+05:00`, `10:00:00 PM` and `10:00:00.750` all read as 10:00:00Z. The key `200` of a `Map<Byte, Long>` read as -56, and the zone `Europe/Berlinn` as GMT.
- **Cause.** Jackson does not ask where `SimpleDateFormat` stopped. Maps' keys and zones had no check.
- **Fix.** From rules 4 the pattern must take the whole text (`DateTexts`). That goes for RFC 1123 too, which Jackson reads with no pattern. `SSS` no longer takes `.5` for 5 milliseconds. Keys have the checks of values, and GMT must be asked for by name.
- **Cost.** Such input is rejected. A date with a pattern is parsed twice.
- **Tests.** In `JsonExactlyTest`, `aDateHasNoMoreThanItsPattern`, `aDateWithNoPatternIsReadWholeToo`, `halfASecondIsNotFiveMilliseconds`, `aMapsKeysAreNotBentToFit` and `anUnknownTimeZoneIsNotGmt`. The finder's script passes on a cluster.
