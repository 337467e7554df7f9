package integration_test

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// advancedClock is the system scheduler with an offset on its wall clock.
type advancedClock struct {
	base.Scheduler

	offset atomic.Int64
}

func (c *advancedClock) Now() base.Instant {
	now := c.Scheduler.Now()
	now.Wall += base.WallTime(c.offset.Load())
	return now
}

func drawHexText(length int) string {
	data := make([]byte, length/2)
	_, _ = rand.Read(data) // It cannot fail.
	return hex.EncodeToString(data)
}

type paddedCharge struct{ Padding string }

// BenchmarkKeyStorage makes calls with random keys of a UUID's length and requests of 256 bytes, while the wall clock advances through
// a day and a half. It reports the size of each database file, less one day's responses, per call of one day. All settings are the
// defaults. The second size is 56 calls a second.
func BenchmarkKeyStorage(b *testing.B) {
	const day, clientCount, keyBytes, paddingBytes, response = 24 * time.Hour, 8, 36, 242, "charged"
	charge := callkernel.NewMethod[paddedCharge, string]("payments", "charge")
	for _, dailyCalls := range []int{200_000, 4_838_400} {
		b.Run(fmt.Sprint("daily_calls=", dailyCalls), func(b *testing.B) {
			cluster, clock := kerneltest.NewCluster(b, "booking-1", "payments-1"), &advancedClock{Scheduler: system.NewScheduler()}
			cluster.Context = b.Context()
			caller, callee := cluster.Nodes[0], cluster.Nodes[1]
			caller.Environment.Scheduler, callee.Environment.Scheduler = clock, clock
			callee.Register = func(k *callkernel.Kernel) {
				charge.HandleTx(k, func(context.Context, *callkernel.Tx, paddedCharge) (string, error) { return response, nil })
			}
			cluster.Start()
			var clients errgroup.Group
			start, callCount := time.Now(), new(atomic.Int64)
			for range clientCount {
				clients.Go(func() (err error) {
					for number := callCount.Add(1); err == nil && number <= int64(dailyCalls*3/2); number = callCount.Add(1) {
						clock.offset.Store(number*int64(day/time.Duration(dailyCalls)) - int64(time.Since(start)))
						_, err = kerneltest.CallAndWait(caller, charge, paddedCharge{drawHexText(paddingBytes)},
							callkernel.WithIdempotencyKey(drawHexText(keyBytes)))
					}
					return err
				})
			}
			require.NoError(b, clients.Wait())
			b.ReportMetric(float64(caller.QueryInt(`SELECT count(*) FROM callkernel_key_log`))/float64(dailyCalls), "stored-days")
			measureFile := func(node *kerneltest.Node) float64 {
				node.Stop()
				info, err := os.Stat(node.Config.Path)
				require.NoError(b, err)
				return float64(info.Size()) / float64(dailyCalls)
			}
			b.ReportMetric(measureFile(caller)-float64(len(`"`+response+`"`)), "caller-B/call")
			b.ReportMetric(measureFile(callee), "callee-B/call")
		})
	}
}
