package integration_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestSubmissionsOfResubmittedRunStartInDoubt(t *testing.T) {
	t.Parallel()
	const keyCount = 16 // The keys belong to instances on several nodes.
	submitEntries := callkernel.NewMethod[int, int]("ledger", "submit")
	s := newLedgerService(t, 3, listedLedger)
	nodes := make(chan *callkernel.Node, 1)
	for index := range s.configs {
		s.configs[index].Setup = func(ctx context.Context, k *callkernel.Kernel) error {
			submitEntries.Handle(k, func(ctx context.Context, _ *callkernel.Run, _ int) (callkernel.CommitFunc[int], error) {
				node, inDoubtCount := <-nodes, 0
				nodes <- node
				for key := range keyCount {
					_, err := recordEntry.SubmitAndWait(ctx, node, fmt.Sprint(key), key, callkernel.WithRoutingKey("entry"))
					if errors.Is(err, callkernel.ErrInDoubt) {
						inDoubtCount++
					} else if err != nil {
						return nil, err
					}
				}
				return func(context.Context, *callkernel.Tx) (int, error) { return inDoubtCount, nil }, nil
			})
			return setUpLedger(ctx, k)
		}
	}
	s.formService(0, 1, 2)
	nodes <- s.nodes[0]
	inDoubtCount, err := submitEntries.SubmitAndWait(s.ctx, s.nodes[0], "run", 0,
		callkernel.WithRoutingKey("run"), callkernel.WithMetadata("callkernel-resubmitted", ""))
	require.NoError(t, err)
	require.Equal(t, keyCount, inDoubtCount)
}
