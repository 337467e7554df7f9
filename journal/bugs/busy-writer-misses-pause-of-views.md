# The WAL grew without a bound if the writer missed each pause of Views

- **Found by:** CI, where `TestWALStaysBoundedUnderOverlappingViews` failed under the race detector. With random suspensions of the test process
  of up to 300 ms on two cores, 1 of 10 runs failed with the same size.
- **Symptom:** Views of 60 ms that overlap, beside transactions of 1 s, let the WAL pass 12 times its limit. The documentation allows that only for a reader of over 500 ms.
- **Cause:** A pause ends 50 ms after its last View, so that a long transaction delays no reads. It begins right after a commit, so a writer whose transactions
  last longer missed every pause, and each miss doubled the WAL. Also, a View that ended during a blocked attempt was taken for another program's reader, which ended the pause.
- **Fix:** After a missed pause, the writer itself waits for the running Views during the next one, and checkpoints at once.
  Only an attempt that began without Views ends a pause. That second change has no test of its own.
- **Cost:** Such a writer waits up to 500 ms once per 32 MiB of WAL. New Views wait for that checkpoint for up to 500 ms instead of 50.
- **Test:** `TestWALStaysBoundedUnderOverlappingViews`, now on a fake clock. Its long transactions were seen failing without the fix, and both cases without the pause.
