# A 0579392 node answered 413 to the repetition of a committed request

- **Found by:** the model tester `values`.
- **Symptom:** A signal with 36 KB of XML got 204 at a new node, and then 413 at an old one.
- **Cause:** Only the old node escapes markup, and it checks the size before the key.
- **Fix:** Such a submission waits until every node is upgraded, so HTTP answers 503 meanwhile. A 413 could deny what a node that already knows
  of the upgrade has committed. A node that has not yet heard any old node does not wait.
- **Test:** `TestMarkupThatAnEarlierReleaseRefusesWaitsForTheUpgrade`, and `testdata/bugs/values/old-node-refuses-markup-repetition`.
