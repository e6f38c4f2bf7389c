# topics-11: `delete` removed a savepoint below the store's prefix

- **Found by** the outside test of clients and connectors.
- **How it showed.** On S3, a savepoint at `STORE/versions/NAME` lost all of its files.
- **Cause.** `S3Store.list` also gave what lay deeper, and every deletion goes by that list. `DirectoryStore.list` gave subfolders and another store's marker.
- **Fix.** Both list only the folder's own files.
- **Cost.** A directory's listing looks at each entry's type.
- **Test.** `CheckpointStoreTest`, for both kinds of store
