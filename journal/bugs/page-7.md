# page-7: the page stayed with a frozen leader

- **Found by** the test of the dashboard in a browser.
- **How it showed.** It stayed dimmed for the whole pause, and its first link led to the paused coordinator.
- **Cause.** The page could call only its own address.
- **Fix.** It asks the other addresses for `/peer`, with no token, and links to one that answers. Once a call has timed out it goes there, unless a command's error is still shown.
  Only a page whose address is in that coordinator's `api` can read the answer.
- **Rejected.** Going to the next address unasked, which could hand the token to an unrelated service.
- **Cost.** One more open path, which gives a fixed word. The page's policy names the coordinators' addresses, also to a caller with no token.
- **Test.** `DashboardInTroubleTest`
