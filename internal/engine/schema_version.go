package engine

import "github.com/gulmarfreight/callkernel/internal/database"

// selectWriteMark returns a text that differs after any change that an application can make to the database.
const selectWriteMark = `SELECT concat_ws(' ', schema_version, user_version, application_id, total_changes())
	FROM pragma_schema_version, pragma_user_version, pragma_application_id`

// runWithSchemaVersion runs function, and stores Options.SchemaVersion if that has succeeded and changed the database. One that only reads
// must leave the instance to older nodes, since a later migration may fail.
func (e *Engine) runWithSchemaVersion(function func() error) error {
	if e.options.SchemaVersion <= e.machine.GetSchemaVersion() {
		return function()
	}
	before, err := e.readWriteMark()
	if err == nil {
		err = function()
	}
	if err != nil {
		return err
	}
	if after, err := e.readWriteMark(); err != nil || after != before {
		e.machine.RaiseSchemaVersion(e.options.SchemaVersion)
	}
	return nil
}

// GetSchemaVersion returns a version that the database is known to have committed, at its load or with an update. It never waits.
func (e *Engine) GetSchemaVersion() int { return int(e.committedSchemaVersion.Load()) }

func (e *Engine) readWriteMark() (mark string, err error) {
	err = e.db.Query(selectWriteMark, func(row database.Row) error {
		mark = row.Text(0)
		return nil
	})
	return mark, err
}
