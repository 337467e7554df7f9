package store

// HasPostgreSQLTickets reports whether package callkernelpg has created its table of tickets in the database.
func (r Reader) HasPostgreSQLTickets() (bool, error) {
	tableCount, err := r.readInt(`SELECT count(*) FROM sqlite_schema WHERE name = 'callkernelpg_slots'`)
	return tableCount > 0, err
}
