# clients-3: Protobuf messages hashed differently on each worker

- **Found by** the outside test of clients and codecs.
- **How it showed.** A job that groups by a generated message gave two outputs for 200 equal inputs.
- **Cause.** A message's hash includes its descriptor's, which was an identity hash.
- **Fix.** In the job's own copy of Protobuf, descriptors hash by their names (`DescriptorRewriter`).
- **Cost.** That of [clients-1](clients-1.md). It does not reach a job of 0.1.0, `JobTester`, or a Protobuf that was shaded to another package.
- **Test.** `HostingTest.aMessagesHashFollowsFromItsNameAndContents`
