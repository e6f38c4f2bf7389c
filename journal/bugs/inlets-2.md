# inlets-2: a generated Avro class with a decimal could never be read

- **Found by** the outside test of codecs.
- **How it showed.** The class came from Avro's compiler with its default options. Every source record was rejected with a `ClassCastException`. A put succeeded, and each later `get` of that key threw.
- **Cause.** The compiler declares the field as bytes, yet gives the class's model a conversion to `BigDecimal`, which Avro's reader applies.
- **Fix.** From rules 4, `AvroDecimals` reads without that conversion if a decimal field is declared as bytes. State that was put earlier becomes readable.
- **Rejected.** Refusing the class, which would stop jobs that only write it.
- **Test.** `AvroDecimalsTest.aDecimalThatIsDeclaredAsBytesIsReadAsBytes` failed before the fix.
