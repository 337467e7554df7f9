package callkerneltest_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var charge = callkernel.NewMethod[int, int]("payments", "charge")

const orderCount = 3

// newChargeScenario charges each order at a fake provider, which ignores a repeated key.
func newChargeScenario(buildKey func(*callkernel.Run) string) callkerneltest.Scenario {
	return func(t testing.TB, sim *callkerneltest.Simulation) {
		charges := map[string]bool{}
		booking := sim.AddInstance("booking-1", "booking", nil)
		sim.AddInstance("payments-1", "payments", func(_ context.Context, k *callkernel.Kernel) error {
			charge.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (callkernel.CommitFunc[int], error) {
				charges[buildKey(run)] = true
				if err := sim.SleepContext(ctx, time.Second); err != nil {
					return nil, err
				}
				return nil, run.Sleep(ctx, "settlement", 30*time.Minute)
			})
			return nil
		})
		sim.Start()
		start := sim.Now()
		for order := range orderCount {
			sim.Go(func() {
				assert.NoError(t, booking.RunClient(func(ctx context.Context, k *callkernel.Kernel) error { return chargeOrder(ctx, k, order) }))
			})
		}
		sim.WaitUntilIdle()
		require.Len(t, charges, orderCount, "charges at the provider")
		require.Greater(t, sim.Now().Sub(start), 29*time.Minute)
	}
}

func chargeOrder(ctx context.Context, k *callkernel.Kernel, order int) error {
	var id callkernel.CallID
	if err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = charge.Call(ctx, tx, order, callkernel.WithIdempotencyKey(fmt.Sprint("order-", order)))
		return err
	}); err != nil {
		return err
	}
	_, err := charge.Wait(ctx, k, id)
	return err
}

func buildKeyPerAttempt(run *callkernel.Run) string {
	return fmt.Sprint(run.IdempotencyKey(), "/", run.Info().Attempt)
}

func TestIdempotentHandlerPassesUnderFaults(t *testing.T) {
	options := callkerneltest.Options{Parallel: true}
	if testing.Short() {
		options.Seeds = 10
	}
	callkerneltest.Run(t, options, newChargeScenario((*callkernel.Run).IdempotencyKey))
}

func TestDuplicateChargeIsFoundOnlyWithFaultsAndReproduces(t *testing.T) {
	scenario := newChargeScenario(buildKeyPerAttempt)
	_, message, found := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 5, NoFaults: true}, scenario)
	require.False(t, found, message)

	seed, message, found := callkerneltest.FindFailure(t, callkerneltest.Options{}, scenario)
	require.True(t, found)
	assert.Contains(t, message, "charges at the provider")
	_, repeatedMessage, _ := callkerneltest.FindFailure(t, callkerneltest.Options{FirstSeed: seed, Seeds: 1}, scenario)
	assert.Equal(t, message, repeatedMessage)
}

func TestClientRunsAgainAfterCrash(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 3, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		var setUpCount, startCount, finishCount int
		instance := sim.AddInstance("booking-1", "booking", func(context.Context, *callkernel.Kernel) error {
			setUpCount++
			return nil
		})
		sim.Start()
		sim.Go(func() {
			sim.Sleep(time.Second)
			instance.Crash()
		})
		errClient := errors.New("client error")
		require.ErrorIs(t, instance.RunClient(func(context.Context, *callkernel.Kernel) error {
			startCount++
			sim.Sleep(time.Minute)
			finishCount++
			return errClient
		}), errClient)
		assert.Equal(t, []int{2, 2, 1}, []int{setUpCount, startCount, finishCount})
	})
}

func TestMisuseFailsWithItsCause(t *testing.T) {
	for expected, scenario := range map[string]callkerneltest.Scenario{
		"was called after Simulation.Start": func(_ testing.TB, sim *callkerneltest.Simulation) {
			sim.Start()
			sim.AddInstance("late-1", "late", nil)
		},
		"before Simulation.Start": func(_ testing.TB, sim *callkerneltest.Simulation) {
			_ = sim.AddInstance("early-1", "early", nil).RunClient(nil)
		},
		"invalid name": func(_ testing.TB, sim *callkerneltest.Simulation) {
			sim.AddInstance("invalid name", "booking", nil)
			sim.Start()
		},
		"missing table": func(_ testing.TB, sim *callkerneltest.Simulation) {
			sim.AddInstance("booking-1", "booking", func(context.Context, *callkernel.Kernel) error { return errors.New("missing table") })
			sim.Start()
		},
		"scenario panic": func(_ testing.TB, sim *callkerneltest.Simulation) {
			sim.AddInstance("booking-1", "booking", nil)
			sim.Start()
			panic("scenario panic")
		},
	} {
		_, message, _ := callkerneltest.FindFailure(t, callkerneltest.Options{Seeds: 1}, scenario)
		assert.Contains(t, message, expected)
	}
}

func TestFailurePrintsCommandThatRerunsItsSeed(t *testing.T) {
	const childVariable = "CALLKERNELTEST_CHILD"
	if os.Getenv(childVariable) != "" {
		callkerneltest.Run(t, callkerneltest.Options{}, newChargeScenario(buildKeyPerAttempt))
		return
	}
	runChild := func(pattern string) (printedPattern string) {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", pattern)
		command.Env = append(os.Environ(), childVariable+"=1")
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "charges at the provider")
		match := regexp.MustCompile(`go test -run '(.*seed=.*)'`).FindSubmatch(output)
		require.NotNil(t, match, string(output))
		return string(match[1])
	}
	pattern := runChild(t.Name())
	assert.Equal(t, pattern, runChild(pattern))
}
