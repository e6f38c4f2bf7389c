# history-3: `key` showed old state

- **Found by** the record of clients' requests, and the outside test of the guards.
- **How it showed.** After a restart it gave counts such as 27 for a key whose 800 a consumer had read.
- **Cause.** Any loaded copy answered, wherever its replay stood.
- **Fix.** A question first fetches its lane's end, and is answered once the bin and its due timers have got there. Questions expire, and an answer is cut short before it outgrows the link's frames.
- **Cost.** A lookup costs a request to Kafka. A bin that is over 3 s behind, or behind an open transaction, shows no values.
- **Test.** `KeyInspectorTest`
