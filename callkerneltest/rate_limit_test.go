package callkerneltest_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

var sendText = callkernel.NewMethod[string, int]("texts", "send")

// Time is virtual, so the figures do not depend on the machine.
func TestHotInstanceUsesTheLimitAndOtherCallsStartWithinASecond(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		var times []time.Time
		startTimes := map[string]time.Time{}
		service := sim.AddService(callkernel.Service{Name: "texts", Instances: 16, Keyed: true}, 3, func(_ context.Context, k *callkernel.Kernel) error {
			sendText.Handle(k, func(ctx context.Context, run *callkernel.Run, text string) (callkernel.CommitFunc[int], error) {
				_, err := callkernel.Do(ctx, run, "send", func(ctx context.Context) (int, error) {
					times, startTimes[text] = append(times, sim.Now()), sim.Now()
					return 0, sim.SleepContext(ctx, 10*time.Millisecond)
				})
				return nil, err
			}, callkernel.WithRateLimit(100, time.Second))
			return nil
		})
		sim.Start()
		hot, bulk := callkernel.WithRoutingKey("hot"), callkernel.WithFairnessKey("bulk")
		require.NoError(t, service.RunOnEachInstance(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
				for index := 0; index < 40 && err == nil; index++ {
					_, err = sendText.Call(ctx, tx, "bulk", hot, bulk)
				}
				return err
			})
		}))
		sim.Sleep(2 * time.Second)
		for index, options := range [][]callkernel.CallOption{
			{hot, bulk, callkernel.WithPriority(1)}, {hot, callkernel.WithFairnessKey("other")}, {hot}, {callkernel.WithRoutingKey("idle")},
		} {
			text, submittedAt := fmt.Sprint(index), sim.Now()
			require.NoError(t, service.RunClient(func(ctx context.Context, node *callkernel.Node) error {
				_, err := sendText.SubmitAndWait(ctx, node, text, text, options...)
				return err
			}))
			require.Less(t, startTimes[text].Sub(submittedAt), time.Second)
		}
		sim.WaitUntilIdle()
		require.Len(t, times, 16*40+4)
		for index, first := range times {
			end, _ := slices.BinarySearchFunc(times, first.Add(time.Second), time.Time.Compare)
			require.LessOrEqual(t, end-index, 100)
			if end < len(times) && first.Sub(times[0]) > time.Second {
				require.GreaterOrEqual(t, end-index, 90)
			}
		}
	})
}
