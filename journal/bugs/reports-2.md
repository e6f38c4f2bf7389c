# reports-2: after going back, `status` saw two processes of one name

- **Found by** the outside check.
- **Cause.** An acceptance replaces every writer. The successor was heard while its predecessor's last heartbeat was still recent, and two such writers on one thread counted as two processes.
- **Fix.** Each must have been heard over two seconds after the other's first heartbeat, since a last heartbeat can arrive after the successor's first.
- **Cost.** Two processes of one name are reported two seconds later.
- **Tests.** `LossReportsTest.writersThatStartAgainAreNotTakenForASecondProcess` and `MemberTest`
