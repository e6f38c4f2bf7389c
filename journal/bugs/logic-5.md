# logic-5: a `Date` took any digits for milliseconds

- **Found by** the outside test of users' jobs.
- **How it showed.** The day `"20270108"` and a count of seconds were read as days of January 1970, and a sink wrote dates as numbers. `"25:61:00"` was read as a `Time`.
- **Cause.** These were Jackson's defaults, and the checks passed any text that began with a digit.
- **Fix.** From rules 6, `ExactDates` reads ISO 8601, also in a map's keys, and sinks write it. Of bare numbers only those of 13 digits are read, unless the field has `@JsonFormat(shape = NUMBER)`. [The design](../json-loses-nothing.md) says why.
- **Cost.** Consumers that expect a number need that annotation on the sink's field.
- **Test.** `JsonValuesTest`
