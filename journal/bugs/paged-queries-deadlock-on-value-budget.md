# Concurrent large requests to a paged route blocked each other

- **Found by:** a model tester.
- **Symptom:** Of 40 concurrent requests of 280 KB to a route of `ExposeQueryOnAll` with `nextPage`, 28 got no answer within 30 s. 6209476b answers all of them.
- **Cause:** The fix that gives `nextPage` a copy of the request decoded the body again, and waited for a second share of the value budget while it held the
  first. A cursor had the same order since 6209476b.
- **Fix:** A body that is decoded again keeps its share. The requests of a cursor are decoded before the body takes one.
- **Tests:** `TestSecondDecodingOfBodyWaitsForNoBudget`, and the reproduction `http/paged-queries-deadlock-on-value-budget`.
