# plug-5: in a jar that uses Avro or Protobuf, a trace kept the frames of the codecs

- **Found by** the outside test of codecs and users' jobs.
- **How it showed.** The trace of a caught `Codecs.decode` had `AvroCodec` and its line numbers. A later release that moved those lines would have failed to repeat the output, as in [plug-1](plug-1.md).
- **Cause.** Such a jar gets its own copies of the codecs and their libraries, and `JobTraces` took each frame of the job's loader for the job's.
- **Fix.** A frame of the API counts as Tidewater's in any loader. The frames of Avro, Protobuf and Jackson count as the JDK's do, so they go if a codec has called them.
- **What it leaves.** Where the job itself calls one of those libraries, the trace has that library's frames, as it has the JDK's. Their lines change with the library's version.
- **Cost.** Nothing for a job that reads no trace.
- **Test.** `JobTracesTest.aJarsCopiesOfTheCodecsAreLeftOutToo`
