# A repeated `retire` retired the successor

**Found by** the model tester `restores`. The command was repeated for a peer that had been down, while the successor restarted.

**Cause.** It retired whichever incarnation was live.

**Fix.** If a peer knows a retired and a live incarnation, the command needs `--incarnation` with the live one.

**Cost.** Each loss of an instance after its first needs that flag.

**Test.** `TestRetireRefusesSuccessorUnlessItsIncarnationIsNamed`.
