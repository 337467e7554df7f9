# A flipped bit in the label made a sole voter discard its log

**Found by** the model tester `single-copy`.

**Symptom.** After a power loss and one flipped bit, 0 of 20 confirmed charges remained.

**Cause.** Every `corrupt` of `OpenReplica` counted as a restored backup.

**Fix.** A damaged label is replaced, since the replay and the verification do not need it. Only a whole other database (`ErrOtherDatabase`) starts a new group.

**Cost.** None.

**Test.** `TestSoleVoterRepairsDamagedLabelFromItsLog`.
