-- One row. Every format version keeps the version column.
CREATE TABLE callkernel_meta (
	id         INTEGER PRIMARY KEY CHECK (id = 1),
	version    INTEGER NOT NULL,
	body       BLOB    NOT NULL,
	-- Open scans the records from tail_start on, and finds older ones in callkernel_resident.
	tail_start INTEGER NOT NULL DEFAULT 0,
	-- GC has swept the records below gc_cursor.
	gc_cursor  INTEGER NOT NULL DEFAULT 0
);

-- last_commit is NULL for the latest epoch.
CREATE TABLE callkernel_epochs (
	epoch        INTEGER PRIMARY KEY,
	first_commit INTEGER NOT NULL,
	last_commit  INTEGER
);

-- Calls, runs and one row per commit, in order of creation, so that a small commit dirties one page.
-- closed_at is the commit from which retention counts, or NULL while the record is needed.
CREATE TABLE callkernel_records (
	id        INTEGER PRIMARY KEY,
	kind      INTEGER NOT NULL,
	closed_at INTEGER,
	body      BLOB    NOT NULL
);

-- Records of one large commit that have no row; see packs.go. closed_at is 0 in an open pack.
CREATE TABLE callkernel_open_packs   (id INTEGER PRIMARY KEY, closed_at INTEGER NOT NULL, body BLOB NOT NULL);
CREATE TABLE callkernel_closed_packs (id INTEGER PRIMARY KEY, closed_at INTEGER NOT NULL, body BLOB NOT NULL);

-- Large payloads, which a change of their record does not rewrite.
-- id is 1024 * record id + 512 * slot + chunk index.
CREATE TABLE callkernel_payloads (id INTEGER PRIMARY KEY, data BLOB NOT NULL);

-- The channels as of the end of the latest segment. Commit rows hold later changes.
CREATE TABLE callkernel_channels (id INTEGER PRIMARY KEY, body BLOB NOT NULL);

CREATE TABLE callkernel_resident (id INTEGER PRIMARY KEY);

-- The units of GC. bytes counts the records that were closed in the segment.
CREATE TABLE callkernel_segments (
	last_commit INTEGER PRIMARY KEY,
	ended_at    INTEGER NOT NULL,
	bytes       INTEGER NOT NULL
);

-- Closed records below gc_cursor.
CREATE TABLE callkernel_expiry (closed_at INTEGER, id INTEGER, PRIMARY KEY (closed_at, id)) WITHOUT ROWID;

-- One table per record.Index.
CREATE TABLE callkernel_backlog  (key INTEGER, call INTEGER, PRIMARY KEY (key, call)) WITHOUT ROWID;
CREATE TABLE callkernel_ordering (key INTEGER, call INTEGER, PRIMARY KEY (key, call)) WITHOUT ROWID;
CREATE TABLE callkernel_timers   (key INTEGER, call INTEGER, PRIMARY KEY (key, call)) WITHOUT ROWID;
CREATE TABLE callkernel_children (key INTEGER, call INTEGER, PRIMARY KEY (key, call)) WITHOUT ROWID;

CREATE TABLE callkernel_steps (run INTEGER, name TEXT, value BLOB, PRIMARY KEY (run, name)) WITHOUT ROWID;

-- The idempotency keys that are not in the tables of key_log.sql.
CREATE TABLE callkernel_keys (
	key        TEXT PRIMARY KEY,
	epoch      INTEGER NOT NULL,
	call       INTEGER NOT NULL,
	digest     BLOB    NOT NULL,
	expires_at INTEGER NOT NULL
) WITHOUT ROWID;
CREATE INDEX callkernel_keys_by_expiry ON callkernel_keys (expires_at);
