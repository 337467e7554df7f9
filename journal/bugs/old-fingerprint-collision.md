# Another request matches a summary that 0579392 stored

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A different request gets the result of its key's first call. It affects calls that 0579392 kept past `Retention`, if the requests
  differ only in a nil embedded pointer. Never reuse a key for another request.
- **Cause:** The old fingerprint of a pointer to a zero struct equals that of a nil pointer, and the request is gone.
- **Earlier attempt:** None is possible; this is an argument, not an attempt. 0579392 stores the same fingerprint for both requests. The key's digest differs, but
  it also does for the same request after any compatible change of its type, which must match.
- **Review:** The proof holds. The only other choice is `ErrCommitUnknown` for each resubmission of such a type whose digest differs. That would refuse
  the true repetitions, which the key exists for, to catch a client that reuses a key for another request.
- **Fix:** That other choice, since a refusal is no wrong answer. A repetition with the same bytes still gets its result. The first attempt of a request
  with a nil embedded pointer has no fingerprint, so that it cannot match an old summary. Such calls therefore stay whole after `Retention`.
- **Test:** `TestSummaryWithoutFieldHashesNeverGuesses`, and `testdata/bugs/upgrades/old-fingerprint-collision`, which expects `commit_unknown`.
