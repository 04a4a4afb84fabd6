# A SYN's copy got other options than the first

- **Found by:** A model tester, by reading.
- **How it showed:** If the host turned off window scaling or timestamps between two copies, the second answer and the socket lacked them. A phone that took the first answer would still scale its windows.
- **Cause:** The gate took the lesser offer of the two, and could not tell what the host had removed from what the phone had given up.
- **Fix:** It compares the copy with what the host would now allow of the first.
- **Test:** `ACopyOfASynGetsTheSameAnswerThoughTheHostHasTurnedOptionsOff`, in `tests/unit/gate_syn_cases_test.cpp`.
- **Cost:** None. Such a connection is spliced, as it is when no copy comes.
