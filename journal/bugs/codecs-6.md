# codecs-6: an unchanged value was said to come back changed

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** A hashed set of records whose constructor wraps a set in `unmodifiableSet` was rejected.
- **Cause.** The wrapper hid that the set which was read back has no order. Its tag changed, and so did the order of the outer set, which is sorted by bytes.
- **Fix.** An unmodifiable set or map has no order if what it wraps has none.
- **Cost.** That of [codecs-4](codecs-4.md). A library's view in the same place still hides it.
- **Test.** `StoredExactlyTest.aWrapperHidesNeitherAnOrderNorItsLack`
