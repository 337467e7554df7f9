# B9: a forwarded refund failed at its retry limit

**Found by** the model tester `workflows`.

**Symptom.** A call that `OnAbort` submitted was a compensation only if its instance ran on the same node.

**Cause.** The mark came from the context at the instance's node, and was not encoded.

**Fix.** `Node.Submit` marks the request, and the frame carries the mark. A test checks by reflection that the frame has every field.

**Cost.** 0579392 would drop the mark, so such a `Submit` waits until its instance runs on an upgraded node.

**Test.** `TestForwardedSubmitOfOnAbortIsCompensation`, `TestCompensationIsNotSubmittedToEarlierRelease`, `TestSubmitCarriesEveryFieldOfItsCall`.
