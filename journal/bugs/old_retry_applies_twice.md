# A retry is carried out again once its entry has left the log

- **Found by:** Reading the code.
- **How it showed:** A request was retried with its `request_id` after 10,000 other changes, and undid them. At 20 changes a second that takes 500 s.
- **Cause:** The log was the only memory of ids.
- **Fix:** A retry whose `waited_ms` reaches back beyond the log gets 409. The store also keeps eight bytes of each of the 250,000 ids before the log's, in backups too, and refuses those.
- **Status:** Open beyond that, for a retry with neither `waited_ms` nor `as_of`. It looks like a new request, so only a memory without bound could tell. A controller of 0.6.0 that leads a recovery drops those ids, and format 1 keeps none.
- **Test:** `StoreLimits.NorIsOneCarriedOutAgainThatDoesNotSayHowOldItIs`, and the marked one after it.
- **Cost:** Up to 2 MB more in the store and in each backup.
