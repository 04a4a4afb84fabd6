# A backend that lost most replies in a flood was found 2 s later than by 0.6.0

- **Found by:** Reading [a fix](mute_backend_without_a_past_stays.md) that no release had.
- **Cause:** Every backend had to stay behind for 2 s before its unfinished handshakes counted. That wait is for a backend whose share has just risen, since its served clients are counted late.
- **Fix:** There is no wait if it has been heard for 5 s, with the same doors open and no rise of over a quarter in its slots.
- **What is left:** A backend that is faulty from its return still takes those 2 s, since until then it looks like one whose clients are far away. And in a flood, two such backends of a small pool are not found.
- **Cost:** None measured.
- **Test:** `Laggards.OneIsLeftBehindAtOnceUnlessItsShareHasJustRisen`.
