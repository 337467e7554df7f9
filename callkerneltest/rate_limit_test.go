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

var (
	sendText    = callkernel.NewMethod[string, int]("texts", "send")
	sendPicture = callkernel.NewMethod[string, int]("texts", "send-picture")
)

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

// One tenant has a backlog for both methods of a shared limit on all instances, and tenants with one call each wait at one of them.
func TestBacklogGetsOneTurnUnderASharedLimit(t *testing.T) {
	for _, hasCrashes := range []bool{false, true} {
		t.Run(fmt.Sprint("crashes=", hasCrashes), func(t *testing.T) {
			callkerneltest.Run(t, callkerneltest.Options{Seeds: 2, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
				checkTurnsUnderSharedLimit(t, sim, hasCrashes)
			})
		})
	}
}

func checkTurnsUnderSharedLimit(t testing.TB, sim *callkerneltest.Simulation, hasCrashes bool) {
	const tenantCount = 20
	var hotStarts []string
	service := sim.AddService(callkernel.Service{Name: "texts", Instances: 6, Keyed: true}, 3, func(_ context.Context, k *callkernel.Kernel) error {
		for _, method := range []*callkernel.Method[string, int]{sendText, sendPicture} {
			method.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, text string) (int, error) {
				if text != "bulk" {
					hotStarts = append(hotStarts, text)
				}
				return 0, nil
			}, callkernel.WithSharedRateLimit("provider", 20, 10*time.Second))
		}
		return nil
	})
	sim.Start()
	submitCall := func(method *callkernel.Method[string, int], id, text, routingKey, tenant string) {
		require.NoError(t, service.RunClient(func(ctx context.Context, node *callkernel.Node) error {
			_, err := method.Submit(ctx, node, id, text, callkernel.WithRoutingKey(routingKey), callkernel.WithFairnessKey(tenant))
			return err
		}))
	}
	for index := range 200 {
		method := []*callkernel.Method[string, int]{sendText, sendPicture}[index%2]
		submitCall(method, fmt.Sprint("spread-", index), "bulk", fmt.Sprint(index), "bulk")
		if index < 2*tenantCount {
			submitCall(method, fmt.Sprint("hot-", index), "hot bulk", "hot", "bulk")
		}
	}
	for index := range tenantCount {
		submitCall(sendText, fmt.Sprint(index), fmt.Sprint("tenant ", index), "hot", fmt.Sprint(index))
	}
	hotStarts = nil
	for step := 0; !slices.Contains(hotStarts, fmt.Sprint("tenant ", tenantCount-1)); step++ {
		require.Less(t, step, 45, "the last tenant has not started; the share of their instance alone would take 70 s")
		if sim.Sleep(time.Second); hasCrashes && step%5 == 0 {
			service.ListNodes()[step%3].Crash()
		}
	}
	earlierStarts := hotStarts[:slices.Index(hotStarts, fmt.Sprint("tenant ", tenantCount-1))]
	require.LessOrEqual(t, len(earlierStarts), tenantCount, "the backlog has more than one turn: %q", earlierStarts)
}
