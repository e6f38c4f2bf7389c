# codecs-6: an unchanged value was said to come back changed

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** A hashed set of records whose constructor wraps a set in `unmodifiableSet` was rejected.
- **Cause.** The wrapper hid that the set which was read back has no order. Its tag changed, and so did the order of the outer set, which is sorted by bytes.
- **Fix.** An unmodifiable set or map has no order if what it wraps has none. A library's view cannot be looked into, so a value that seems changed is compared again with no such tags.
- **Cost.** That of [codecs-4](codecs-4.md). A value with such views is written four times at each put.
- **Test.** `StoredExactlyTest.aWrapperHidesNeitherAnOrderNorItsLack` and `aLibrarysViewsMayLieInAHashedSet`
