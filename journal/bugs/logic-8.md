# logic-8: valid JSON was rejected by what the process had read before

- **Found by** the outside test of users' jobs.
- **How it showed.** Of 4,000 reports with names such as `cell_voltage_r07_m12_c03`, 791 were rejected. After a kill the replay rejected others, and the bins stopped as not deterministic.
- **Cause.** Jackson keeps one table of property names for each factory, and by default fails when the table's room for collisions is full.
- **Fix.** The table grows or is emptied instead, under all rules and also for the JSON that 0.1.0 stored. Doing without the table was the other way, but Jackson then decodes bytes with another parser, which would have changed replays.
- **The same mistake elsewhere.** A `Date` whose pattern has a zone's name was read with one shared `SimpleDateFormat`. After "China Standard Time" it read `CST` as China's, and otherwise as Chicago's. Each text now gets a copy of the format, under all rules.
  A year of two digits was placed by the clock at the process's start. From rules 6 it lies between 1950 and 2049.
  We also suspected that a name with a stray byte 0xFF would be taken for a known one, since the table pads names with that byte. It is refused.
- **Cost.** One copy of a format for each date with a pattern. A job that has rejected such records since its last checkpoint cannot repeat those rejects, in this release or the one before, so its replay stops until `accept-loss`.
- **Test.** `JsonMemoryTest`
