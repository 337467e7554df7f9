-- The tables of record.CalleeIndex and record.ShardIndex. In the latter, call is the id of a run.
CREATE TABLE IF NOT EXISTS callkernel_callees    (key INTEGER, call INTEGER, PRIMARY KEY (key, call)) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS callkernel_shard_runs (key INTEGER, call INTEGER, PRIMARY KEY (key, call)) WITHOUT ROWID;
