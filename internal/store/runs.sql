-- The additions of format version 4 for runs.
ALTER TABLE callkernel_steps ADD COLUMN details BLOB;

-- Sleeping runs that Open does not load.
CREATE TABLE callkernel_evicted_runs (id INTEGER PRIMARY KEY, due_at INTEGER NOT NULL, channel INTEGER NOT NULL, sequence INTEGER NOT NULL);
CREATE INDEX callkernel_evicted_runs_by_due_time ON callkernel_evicted_runs (due_at);
CREATE INDEX callkernel_evicted_runs_by_sequence ON callkernel_evicted_runs (channel, sequence);

-- The number of rows of callkernel_evicted_runs, so that Open need not count them.
CREATE TABLE callkernel_evicted_counts (
	channel INTEGER,
	service TEXT,
	method  TEXT,
	count   INTEGER NOT NULL,
	PRIMARY KEY (channel, service, method)
) WITHOUT ROWID;
