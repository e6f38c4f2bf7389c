# users-3: `--param` garbled text in a shell with no `LANG`

- **Found by** the outside test of clients and users' jobs.
- **How it showed.** `upgrade --param note=/Zürich` exited with 0, and the job ran with two replacement characters for the `ü`.
- **Cause.** Java decodes arguments by the locale, whose charset is then ASCII.
- **Fix.** Every command refuses an argument that could not be decoded, and says to set `LC_ALL=C.UTF-8`. Setting a locale for the user would guess at the bytes' charset, and at which locales the machine has.
- **Cost.** A script that passed such text has to set a locale.
- **Test.** `ArgumentsTest`
