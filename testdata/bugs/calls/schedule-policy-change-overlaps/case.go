package main

import (
	"context"
	"net/url"
	"os"
	"time"

	"github.com/gulmarfreight/callkernel"
)

func declareService(release int) serviceDeclaration {
	closeDay := callkernel.NewMethod[callkernel.Tick, struct{}]("booking", "close-day")
	overlap := callkernel.QueueOverlap
	if release == 1 && os.Getenv("CONTROL") != "1" {
		overlap = callkernel.SkipOverlap
	}
	return serviceDeclaration{
		registerHandlers: func(k *callkernel.Kernel) {
			callkernel.DeclareSchedule(k, callkernel.Schedule{Name: "close-day", Cron: "* * * * * *", Overlap: overlap}, closeDay)
			closeDay.Handle(k, func(ctx context.Context, run *callkernel.Run, _ callkernel.Tick) (callkernel.CommitFunc[struct{}], error) {
				return nil, run.Sleep(ctx, "work", time.Hour)
			})
		},
		operations: map[string]operation{"count_running_ticks": func(ctx context.Context, _ url.Values) (any, error) {
			count := 0
			for _, k := range node.ListKernels() {
				for _, err := range k.FindCalls(ctx, callkernel.CallFilter{States: []callkernel.State{callkernel.StateRunning}}) {
					if count++; err != nil {
						return nil, err
					}
				}
			}
			return count, nil
		}},
	}
}
