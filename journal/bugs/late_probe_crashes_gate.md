# A reply probe that came back late crashed its gate

- **Found by:** A run with five million connections on overloaded machines.
- **How it showed:** One gate's process ended with a segmentation fault.
- **Cause:** `ReplyPath::tick` asked whether a probe was lost, and then asked again for its port. The programs write that table from other cores. The probe returned between the two reads, so the second gave a null pointer.
- **Why no test met it:** In the unit tests and the simulation, nothing changed the table in the middle of a tick.
- **Fix:** It asks once.
- **Test:** `ReplyPaths.AProbeMayReturnBetweenAnyTwoReadsOfTheTable`, a unit test.
- **Status:** Fixed.
