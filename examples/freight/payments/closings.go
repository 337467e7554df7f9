package payments

import (
	"context"
	"time"
	_ "time/tzdata" // for images without a time zone database

	"github.com/gulmarfreight/callkernel"
)

// NightlyCron is when the accounting day ends, in the time zone of the head office.
const NightlyCron = "0 2 * * *"

var closeDay = callkernel.NewMethod[callkernel.Tick, struct{}]("payments", "close-day")

// RegisterClosings makes the service record the end of each accounting day once, also of those that end during an outage.
func RegisterClosings(k *callkernel.Kernel, cron string) error {
	headOffice, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		return err
	}
	closeDay.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, tick callkernel.Tick) (struct{}, error) {
		_, err := tx.ExecContext(ctx, "INSERT INTO closings VALUES (?)", tick.Time.Unix())
		return struct{}{}, err
	}, callkernel.WithAllowedCallers("payments"))
	callkernel.DeclareSchedule(k, callkernel.Schedule{
		Name: "close-day", Cron: cron, Location: headOffice, Missed: callkernel.FireAllMissed, Overlap: callkernel.QueueOverlap,
	}, closeDay, callkernel.WithRoutingKey("closings"))
	return nil
}
