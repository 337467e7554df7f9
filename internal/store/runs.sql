-- The additions of format version 4 for runs.
ALTER TABLE callkernel_steps ADD COLUMN details BLOB;

-- Sleeping runs, and bound calls that have long been running, which Open does not load.
CREATE TABLE callkernel_evicted (
	id       INTEGER PRIMARY KEY,
	due_at   INTEGER NOT NULL,
	channel  INTEGER NOT NULL,
	kind     INTEGER NOT NULL,
	sequence INTEGER NOT NULL
);
CREATE INDEX callkernel_evicted_by_due_time ON callkernel_evicted (due_at);
CREATE INDEX callkernel_evicted_by_sequence ON callkernel_evicted (channel, kind, sequence);

-- The number of rows of callkernel_evicted, so that Open need not count them.
CREATE TABLE callkernel_evicted_counts (
	channel INTEGER,
	service TEXT,
	method  TEXT,
	calls   INTEGER NOT NULL,
	runs    INTEGER NOT NULL,
	PRIMARY KEY (channel, service, method)
) WITHOUT ROWID;
