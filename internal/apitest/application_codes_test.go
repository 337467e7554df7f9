package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var outcomeSentinels = []error{
	callkernel.ErrCancelled, callkernel.ErrDeadlineExceeded, callkernel.ErrInDoubt, callkernel.ErrExpired, callkernel.ErrUnknownCall,
	callkernel.ErrFenced, callkernel.ErrStopped, callkernel.ErrSuspended, callkernel.ErrMoved, callkernel.ErrCommitUnknown,
}

func newOwnError(code callkernel.Code) error { return callkernel.NewError(code, "own text") }

// assertIsOwnError checks that err has the code of sentinel, but comes from the application.
func assertIsOwnError(t *testing.T, err, sentinel error) {
	t.Helper()
	code := callkernel.GetCode(sentinel)
	assert.ErrorIs(t, err, newOwnError(code))
	assert.Equal(t, code, callkernel.GetCode(err))
	if coded, isCoded := errors.AsType[*callkernel.Error](err); assert.True(t, isCoded) {
		assert.EqualError(t, coded, fmt.Sprint(code, ": own text"))
	}
	for _, other := range outcomeSentinels {
		assert.NotErrorIs(t, err, other)
	}
	assert.NotErrorIs(t, sentinel, newOwnError(code))
}

func TestApplicationCodeThatTheKernelHasTooReachesCaller(t *testing.T) {
	t.Parallel()
	short, parent := callkernel.NewMethod[callkernel.Code, int]("shop", "short"), callkernel.NewMethod[callkernel.Code, int]("shop", "parent")
	query := callkernel.NewQuery[callkernel.Code, int]("shop", "query")
	fail := func(_ context.Context, _ *callkernel.Tx, code callkernel.Code) (int, error) {
		return 0, callkernel.Permanent(newOwnError(code))
	}
	cluster := kerneltest.NewCluster(t, "web-1", "shop-1")
	cluster.Nodes[1].Register = func(k *callkernel.Kernel) {
		short.HandleTx(k, fail)
		query.Handle(k, fail)
		parent.Handle(k, func(ctx context.Context, run *callkernel.Run, code callkernel.Code) (callkernel.CommitFunc[int], error) {
			_, err := short.RunChild(ctx, run, "child", code)
			return nil, err
		})
	}
	cluster.Start()
	ctx, cancel := context.WithTimeout(t.Context(), kerneltest.Timeout)
	defer cancel()
	for _, sentinel := range outcomeSentinels {
		code := callkernel.GetCode(sentinel)
		_, shortErr := kerneltest.CallAndWait(cluster.Nodes[0], short, code)
		_, parentErr := kerneltest.CallAndWait(cluster.Nodes[0], parent, code)
		_, queryErr := query.Run(ctx, cluster.Nodes[0].Kernel, "key", code)
		for _, err := range []error{shortErr, parentErr, queryErr} {
			assertIsOwnError(t, err, sentinel)
		}
	}
}
