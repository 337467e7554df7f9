// Package callkernelpg connects a service whose data is in PostgreSQL. It makes calls and cancels in the application's own transaction, and
// commits a handler's effect there exactly once. It works with any driver of database/sql.
//
//	store, err := callkernelpg.Open(ctx, db, "booking", callkernelpg.Options{})
//
//	// In NodeConfig.Setup:
//	pg, err := store.Attach(ctx, k)
//	callkernelpg.HandleTx(pg, Book, book)
//	callkernelpg.Relay(pg, Charge, onCharged)
//
//	// In any transaction of db:
//	id, err := callkernelpg.Call(ctx, store, tx, Charge, request)
//
// The guarantees assume that PostgreSQL keeps each commit that it has confirmed. docs/postgresql.md is the manual.
package callkernelpg
