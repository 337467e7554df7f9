# C22: `calls show` denied an effect that stood

**Found by** the model tester `operator`.

**Symptom.** It said "finished without an effect" of a cancelled call whose child had charged.

**Cause.** GC had deleted the children of a run that still awaited its ack. A pending `OnAbort` hook had the same result.

**Fix.** A finished run stores its number of children, and fewer are reported as incomplete. A run without that number is reported so once GC has passed the commit that closed it.

**Cost.** One optional number per run, in format 7.

**Test.** `TestRunThatOutlastsItsChildrenShowsThemAsUnknown`, `TestRunThatOutlastsOneOfItsChildrenShowsThemAsIncomplete`.
