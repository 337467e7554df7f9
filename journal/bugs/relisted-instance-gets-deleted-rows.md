# A removed instance that is listed again gets its rows back (fixed)

**Found by** the model tester `remaining`. Its node had an empty disk, and the other nodes still had its replicas.

**Not fixed.** The nodes cannot tell that from a lost disk after an unlisting by mistake, where those replicas are the only copies. Deleting them needs a stored decision of an operator, which no command makes
([D20](d20-relisted-instance-never-starts.md)). Use a new name.

That is an argument, not an attempt, and a second reader confirmed it. The drain is no such decision either: it deletes no row, and a drained database may be listed again. If its node has lost
its disk meanwhile, G9 requires exactly these rows. Both histories have the same commands, directories and disks.

**Third reading.** The argument holds. Refusing in both histories is the only other choice. It would undo D20, and break the documented return of a removed instance
with its rows (`TestRemovedInstancesStartWhenTheyAreListedAgain`). No commit is lost or repeated: the rows are the instance's latest confirmed ones.

**Since then.** [A drained name is final](../fixed-shards.md). The script now requires the refusal of that directory, and checks every row.
