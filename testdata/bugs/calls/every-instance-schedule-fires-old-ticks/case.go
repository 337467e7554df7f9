package main

import (
	"context"
	"os"
	"time"

	ck "github.com/gulmarfreight/callkernel"
)

var closeLedger = ck.NewMethod[ck.Tick, string]("booking", "close-ledger")

// The file "release" selects the declaration: "every-instance", "one-instance" or "no-schedule".
func init() {
	release, err := os.ReadFile("release")
	exitOnError(err)
	declaresResultHooks = false
	registerHandlers = func(k *ck.Kernel) {
		closeLedger.HandleTx(k, func(ctx context.Context, tx *ck.Tx, tick ck.Tick) (string, error) {
			_, err := tx.ExecContext(ctx, "INSERT INTO effects VALUES (?, ?, ?)", tick.Time.Unix(), k.Instance().Name, time.Since(tick.Time).Seconds())
			return "", err
		})
		schedule := ck.Schedule{Name: "close-ledger", Cron: "* * * * * *", Missed: ck.FireAllMissed, Overlap: ck.QueueOverlap}
		switch string(release) {
		case "every-instance":
			schedule.EveryInstance = true
			ck.DeclareSchedule(k, schedule, closeLedger)
		case "one-instance":
			ck.DeclareSchedule(k, schedule, closeLedger, ck.WithInstance("booking.1"))
		}
	}
}
