package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
)

var report = callkernel.NewMethod[callkernel.Tick, bool]("shop", "report")

// main runs one instance for 4 s, and compares the schedules that fire with those that select the current weekday.
func main() {
	ctx := context.Background()
	k, err := callkernel.Open(ctx, applyInitSetting(callkernel.Config{Instance: "shop-1", Path: "shop-1.db", Directory: newShopDirectory(), Insecure: true}))
	exitOnError(err)

	var firedSchedules sync.Map
	report.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, tick callkernel.Tick) (bool, error) {
		firedSchedules.Store(tick.Schedule, true)
		return true, nil
	})
	// The local hour is 12 in this zone, so the weekday cannot change during the run.
	location := time.FixedZone("noon", (12-time.Now().UTC().Hour())*3600)
	weekday := strings.ToUpper(time.Now().In(location).Format("Mon"))
	schedules := []struct{ name, field, expectedDays string }{
		{"names", "SAT-FRI/2", "SAT,MON,WED,FRI"},
		{"numbers", "7-6/2", "SUN,TUE,THU,SAT"},
	}
	for index := range schedules {
		schedule := &schedules[index]
		if os.Getenv("CONTROL") == "1" {
			schedule.field = schedule.expectedDays
		}
		callkernel.DeclareSchedule(k, callkernel.Schedule{Name: schedule.name, Cron: "* * * * * " + schedule.field, Location: location}, report)
	}
	if err = k.Start(ctx); errors.Is(err, callkernel.ErrInvalidArgument) {
		printResult(err.Error(), err.Error()) // A refusal is correct too.
		return
	}
	exitOnError(err)
	time.Sleep(4 * time.Second)
	exitOnError(k.Shutdown(ctx))

	var expected, actual string
	for _, schedule := range schedules {
		_, hasFired := firedSchedules.Load(schedule.name)
		expected += fmt.Sprintf(" %s=%t", schedule.field, strings.Contains(schedule.expectedDays, weekday))
		actual += fmt.Sprintf(" %s=%t", schedule.field, hasFired)
	}
	printResult("fires on "+weekday+":"+expected, "fires on "+weekday+":"+actual)
}

func printResult(expected, actual string) {
	exitOnError(json.NewEncoder(os.Stdout).Encode(map[string]string{"expected": expected, "actual": actual}))
}
