# wire-9: an Avro sink turned 4.50 into 0.0450

- **Found by** the outside test of clients and formats.
- **How it showed.** A record whose decimal had scale 2 went to a sink with scale 4, and kept its digits.
- **Cause.** The writer compared only the names of the two schemas' fields.
- **Fix.** From rules 6, a bare number or its bytes are rejected if the two schemas give them different logical types (`AvroUnits`).
- **Cost.** A record of another schema than its codec's has its fields' schemas compared when it is written.
- **Test.** `AvroValuesTest.aNumberIsNotWrittenInAnotherScaleOrUnit`
