# console-2: `key` hid state that has a time to live

- **Found by** the outside test of the guards and the console.
- **How it showed.** It showed an internal counter, and not the value.
- **Cause.** Such a state is stored as a map, and `KeyedOperator.describe` went by the stored states.
- **Fix.** It shows the declared states, through the function's own view. Bytes are shown in hexadecimal.
- **Cost.** None.
- **Test.** `KeyInspectorTest.aStateWithATimeToLiveIsShownUntilItExpires`
