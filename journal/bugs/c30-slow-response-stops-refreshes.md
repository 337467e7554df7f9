# C30: One slow response stopped the refreshes

- **Found by:** the model tester `status-page`, in a browser.
- **Symptom:** After a pause of 7.5 s the page did not refresh for 27 s.
- **Cause:** The idle time was four times the load time, without a bound.
- **Fix:** It is at most 4 s.
- **Cost:** A page asks a slow server more often.
- **Test:** `TestRefreshesResumeAfterOneSlowResponse`.
