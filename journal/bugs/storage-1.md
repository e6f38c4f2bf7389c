# storage-1: One stuck upload stopped all checkpoints

- **Found by** the outside test of state and its storage.
- **How it showed.** A server stopped reading one upload. No checkpoint followed in three minutes, and `status` listed no problem.
- **Cause.** A socket's time-out bounds only reads.
- **Fix.** `WatchedWrite` aborts an upload whose body has not advanced for its time of silence, and it is sent again. A request to any store that is in flight for over 30 s is a problem in `status`.
- **Cost.** One thread. A directory store that hangs is named, but its call cannot be ended.
- **Test.** `S3HttpTest`, `BackendTest`
