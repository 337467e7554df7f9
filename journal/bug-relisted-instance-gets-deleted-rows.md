# A removed instance that is listed again gets its rows back

**Found by** the model tester `remaining`. Its node had an empty disk, and the other nodes still had its replicas.

**Not fixed.** The nodes cannot tell that from a lost disk after an unlisting by mistake, where those replicas are the only copies. Deleting them needs a stored decision of an operator, which no command makes
([D20](bug-d20-relisted-instance-never-starts.md)). Use a new name.
