# A canary whose migration failed locked the old nodes out

**Found by** the model tester `clients`.

**Symptom.** Instances with an unchanged schema ran nowhere, also after the rollback.

**Cause.** Any statement of `Setup`, also a read, stored `SchemaVersion`.

**Fix.** While the stored version is lower, a function raises it only if it has changed the schema, a row, `user_version` or `application_id`.

**Cost.** Two queries per function until the version is stored.

**Test.** `TestSchemaVersionIsStoredOnlyWithChange`.
