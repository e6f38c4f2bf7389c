# K2-36: The token crossed the network in the clear

- **Found by** a reading of the manual.
- **How it showed.** The manual's own deployment listened on every address with no TLS.
- **Cause.** A change of address gave up all protection without a word.
- **Fix.** `PlainTraffic` refuses any but a loopback address without TLS, unless `trusted-network` is set. The rights that fencing needs, and unencrypted checkpoints, are stated conditions and stay.
- **Cost.** Clusters on several machines with no TLS add one line at the upgrade.
- **Test.** `ApiTest.theTokenLeavesTheMachineInTheClearOnlyOnATrustedNetwork`

## The manual's deployment

The manual then added `trusted-network = true` to its own deployment, so whoever followed it still sent the token in the clear. That deployment now uses TLS, also on Kubernetes, and has the commands that make its certificates.
Only Tidewater's own brokers are given `trusted-network`. `ManualsDeploymentTest` reads the manual's file.
