-- Idempotency keys in order of creation, with consecutive ids; see key_log.go.
CREATE TABLE IF NOT EXISTS callkernel_key_log (
	id         INTEGER PRIMARY KEY,
	hash       INTEGER NOT NULL,
	expires_at INTEGER NOT NULL,
	epoch      INTEGER NOT NULL,
	call       INTEGER NOT NULL,
	digest     BLOB    NOT NULL,
	key        TEXT    NOT NULL
);
CREATE TABLE IF NOT EXISTS callkernel_key_index (hash INTEGER, id INTEGER, PRIMARY KEY (hash, id)) WITHOUT ROWID;
