package callkerneltest_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

// Another attempt that started during the wait could block on a lock of the waiter.
func TestShortWaitThroughNodeKeepsOnlySlot(t *testing.T) {
	book, hold := callkernel.NewMethod[int, int]("booking", "book"), callkernel.NewMethod[int, int]("booking", "hold")
	commit := func(context.Context, *callkernel.Tx) (int, error) { return 0, nil }
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 2, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		var node *callkernel.Node
		holderCount, doneCount := 0, 0
		booking := sim.AddService(callkernel.Service{Name: "booking", Instances: 1, Replicas: 1}, 1, func(_ context.Context, k *callkernel.Kernel) error {
			hold.Handle(k, func(ctx context.Context, _ *callkernel.Run, _ int) (callkernel.CommitFunc[int], error) {
				return commit, sim.SleepContext(ctx, 2*time.Second)
			})
			book.Handle(k, func(ctx context.Context, _ *callkernel.Run, number int) (callkernel.CommitFunc[int], error) {
				holderCount++
				assert.Equal(t, 1, holderCount)
				_, err := hold.SubmitAndWait(ctx, node, fmt.Sprint("hold-", number), number)
				holderCount, doneCount = holderCount-1, doneCount+1
				return commit, err
			}, callkernel.WithConcurrencyLimit(1))
			return nil
		})
		sim.Start()
		require.NoError(t, booking.RunClient(func(ctx context.Context, own *callkernel.Node) (err error) {
			node = own
			for number := 0; number < 5 && err == nil; number++ {
				_, err = book.Submit(ctx, node, fmt.Sprint("book-", number), number)
			}
			return err
		}))
		sim.WaitUntilIdle()
		assert.Equal(t, 5, doneCount)
	})
}
