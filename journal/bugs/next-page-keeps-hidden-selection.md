# A row that was selected while the next page loaded stayed selected

**Found by** a model tester, from the code. The row was invisible, and kept the listing paused.

**Cause and fix.** The selection was cleared at the click on "Next". It is now also cleared when a listing replaces the rows.

**Test.** `TestNextPageClearsSelectionThatWasMadeWhileItLoaded`, seen failing without the fix.
