package store

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// repairsSchema is created with its first row, in any format, since no earlier release reads it. Its rows are never deleted.
const repairsSchema = `CREATE TABLE IF NOT EXISTS callkernel_repairs (
	script_hash TEXT NOT NULL, copy_hash TEXT NOT NULL, applied_at INTEGER NOT NULL, operator TEXT NOT NULL, changes TEXT NOT NULL,
	PRIMARY KEY (script_hash, copy_hash))`

// Repair records that a script has been applied with a copy. The hashes are hexadecimal SHA-256.
type Repair struct {
	ScriptHash, CopyHash string
	AppliedAt            time.Time
	Operator             string
	// Changes is the JSON of a database.RepairChanges.
	Changes string
}

// SaveRepair adds repair in the transaction of its script.
func SaveRepair(writer database.Querier, repair Repair) error {
	return writer.Query(repairsSchema+`; INSERT INTO main.callkernel_repairs VALUES (?, ?, ?, ?, ?)`, nil,
		repair.ScriptHash, repair.CopyHash, int64(base.NewWallTime(repair.AppliedAt)), repair.Operator, repair.Changes)
}

// ListRepairs returns the repairs with one script, oldest first.
func (r Reader) ListRepairs(scriptHash string) (repairs []Repair, _ error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernel_repairs'`)
	if tableCount == 0 {
		return nil, err
	}
	const query = `SELECT copy_hash, applied_at, operator, changes FROM main.callkernel_repairs WHERE script_hash = ? ORDER BY rowid`
	err = r.querier.Query(query, func(row database.Row) error {
		repairs = append(repairs, Repair{scriptHash, row.Text(0), base.WallTime(row.Int(1)).Time(), row.Text(2), row.Text(3)})
		return nil
	}, scriptHash)
	return repairs, err
}
