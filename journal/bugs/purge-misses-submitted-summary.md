# A purge missed the summary of a submitted call

- **Found by:** a model tester, with `control/purge-misses-submitted-summary`.
- **Symptom:** After `Retention`, a purge by label reported success, and the response of a call that the handler had submitted was still readable.
- **Cause:** A summary omitted `Submitter` and `Compensates`, by which a purge finds the call.
- **Fix:** From format 9 on, a summary has both. Before that, such a call stays whole. The manual also claimed that timers can have labels.
- **Not changed:** A summary that release 6209476b has written lacks both, until its key expires.
- **Cost:** One call id in each such summary.
- **Test:** `TestPurgeFindsSummariesOfSubmittedCallAndCompensation`.
