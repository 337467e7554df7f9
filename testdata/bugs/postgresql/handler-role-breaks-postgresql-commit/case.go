package main

import (
	"context"
	"database/sql"
	"log"

	ck "github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelpg"
)

var addNote = ck.NewMethod[string, string]("booking", "add_note")

func init() {
	methodsByName["add_note"] = addNote
	setUpBooking = func(ctx context.Context, k *ck.Kernel) error {
		pg, err := store.Attach(ctx, k)
		if err == nil {
			callkernelpg.Relay(pg, addNote, nil)
			callkernelpg.HandleTx(pg, addNote, insertNote)
		}
		return err
	}
}

func insertNote(ctx context.Context, tx *sql.Tx, role string) (string, error) {
	if _, err := tx.ExecContext(ctx, "SET LOCAL ROLE "+role+"; INSERT INTO notes VALUES ('paid by cheque')"); err != nil {
		return "", err
	}
	log.Print("the handler has succeeded")
	return "", nil
}
