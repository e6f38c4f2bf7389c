# storage-8: A job's jar was read by its path

- **Found by** the outside test of state and its storage.
- **How it showed.** After a worker's directory was emptied, inputs that needed a file of the jar were rejected for good, or gave 100 for 500.
- **Cause.** Classes came through an open file, but resources were opened by the path again, and the JDK answers null if that fails. The first jar was not even copied.
- **Fix.** `JobJar` opens a node's own copy once, serves classes, resources and their URLs from it, and holds each entry against its checksum. A failed read goes to the thread's handler, which ends the node, since job code could catch an exception. Copies lie in `jar-copies`, so a `data` that is the store's folder no longer loses its `versions`.
- **Cost.** A node needs room for a copy of the jar to start. Each entry is read twice. A library that turns a resource's URL back into a path still needs the copy to be there.
- **Test.** `JobJarTest`
