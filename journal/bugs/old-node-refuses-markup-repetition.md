# A 0579392 node answered 413 to the repetition of a committed request

- **Found by:** the model tester `values`.
- **Symptom:** A signal with 36 KB of XML got 204 at a new node, and then 413 at an old one.
- **Cause:** Only the old node escapes markup, and it checks the size before the key.
- **Fix:** [A node of 0579392 is refused](../mixed-versions.md), so it never runs beside an upgraded one. The notes below predate that rule.
- **Earlier fix:** Such a submission waits until every node is upgraded, so HTTP answers 503 meanwhile. A 413 could deny what a node that already knows
  of the upgrade has committed. A node that has not yet heard any old node does not wait.
- **Test:** `testdata/bugs/upgrades/old-node-refuses-markup-repetition` asserts the refusal, and that no call is lost.
