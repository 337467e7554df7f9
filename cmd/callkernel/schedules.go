package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
)

func newSchedulesCommand(c *cli) *cobra.Command {
	return &cobra.Command{
		Use:   "schedules",
		Short: "Print each schedule, with its owner and its last and next tick",
		Args:  cobra.NoArgs,
		RunE:  c.runChange(printSchedules),
	}
}

func printSchedules(ctx context.Context, s *session, _ []string) error {
	status := new(adminapi.Monitor).GetStatus(ctx, adminapi.Deployment{Instances: s.selected})
	return cmp.Or(s.printResult(status.Schedules, func(p *printer) {
		p.printRow("SERVICE", "SCHEDULE", "CRON", "TIME ZONE", "METHOD", "OWNER", "FIRING", "LAST TICK", "LAST CALL", "NEXT TICK")
		for _, schedule := range status.Schedules {
			var lastCall string
			if !schedule.LastCall.IsZero() {
				lastCall = schedule.LastCall.String()
			}
			p.printRow(schedule.Service, schedule.Name, schedule.Cron, schedule.TimeZone, schedule.Method, schedule.Owner, schedule.IsFiring,
				formatTime(schedule.LastTickAt), lastCall, formatTime(schedule.NextTickAt))
		}
	}), s.reportFailures(status.ListFailures()))
}
