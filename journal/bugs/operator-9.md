# operator-9: `down` stopped nothing in a renamed folder

- **Found by** the outside test of the operator's tools.
- **How it showed.** `down` said "Stopped", and all nodes ran on.
- **Cause.** A node was known only by the folder's name on its command line.
- **Fix.** It is also known by its working directory, which follows a rename. The path in `cluster.json` would not do: `down` in a copy of the folder would stop the original's nodes.
- **Cost.** None.
- **Test.** `NodeProcessTest.aNodeBelongsToItsRenamedFolderAndNotToACopy`
