# A re-drive gave `Select` another winner

- **Found by:** the model testers `workflows` and `operator`.
- **Symptom:** The compensated winner was called again, the loser won, and both branches charged.
- **Cause:** A selection of a child was never replayed, since it holds a call id that the re-drive replaces.
- **Fix:** A selection that an effect followed is kept under the name of the child step, and waits for the new child. The same mistake remained for
  the result of a repeated step, which can now fail or differ. So the standing effects after it get `MustReplay`, and a handler that leaves their
  branch is suspended.
- **Cost:** A re-drive is also suspended if it runs compensated and lasting steps in another order, as in a loop over a map, without
  `DeclareAddedStep`. `MustReplay` needs format 7.
- **Test:** `TestRedriveKeepsCompensatedWinnerOfSelect`, `TestRedriveIsSuspendedIfRepeatedChildSelectsAnotherBranch`.
