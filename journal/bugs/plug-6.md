# plug-6: a JSON time with the zone name `EST` was read an hour early in summer

- **Found by** the outside test of codecs and users' jobs.
- **How it showed.** With the pattern `z`, an `Instant` read "12:00 EST" in July as 16:00Z, where it means 17:00Z. A `ZonedDateTime` did the same. So the times of Phoenix (`MST`) and Brisbane (`AEST`) were wrong for half of the year.
- **Cause.** `DateTimeFormatter` takes a name for a region, and then takes the offset from the date.
- **Fix.** From rules 6, if the text has the name of the region's other season, `ZoneNames` gives the time that name's offset. A `ZonedDateTime` then has that offset for its zone, and keeps its time of day. An offset in the text still wins, and a region's id or a name such as `ET` still goes by the date.
- **Other options.** Refusing such a text would reject correct times from places that have no summer time.
- **What it leaves.** A name that several regions share with different offsets, such as `CST`, stands for the region that Java picks. The text does not say more.
- **Cost.** Up to four look-ups of a name for each time with such a pattern. A producer that writes `EST` for New York's summer time is now taken at its word.
- **Test.** `JsonZoneNamesTest`
