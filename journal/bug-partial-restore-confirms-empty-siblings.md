# Restoring one instance of the only service confirms the others empty

**Found by** the model tester `restores`. Their backups, which were copied later, became `.unused`.

**Cause.** Without another service, new siblings confirm each other, and they do not learn that the formation is a restore.

**Not attempted.** A fix needs that fact in the membership record, and a new reason for which a database stays unconfirmed. Copy every backup before the first start.
