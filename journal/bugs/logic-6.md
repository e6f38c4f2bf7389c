# logic-6: state dropped the comparator of a wrapped map

- **Found by** the outside test of users' jobs.
- **How it showed.** Three equal rides cost 900, 0 and 0, since their tariff was an `unmodifiableMap` of a `TreeMap` that ignored case.
- **Cause.** An unmodifiable view was taken to be no more than its contents in order. What it wraps also decides how a key is looked up.
- **Fix.** From rules 6, `Shielded` looks behind such views. The natural order, its reverse, access order and `String.CASE_INSENSITIVE_ORDER` are kept, so the job that showed the bug goes on. Any other comparator, and a lookup by identity or by a library's own code, rejects the put.
- **Cost.** One more look behind each view at a put. A value that was stored before has lost its comparator, until the job makes it anew.
- **Test.** `StoredViewsTest`, `GeneratedClassesTest`
