package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

func TestReplayRebuildsErrorThatWrapsAnother(t *testing.T) {
	const expected = "Post true true"
	require.Equal(t, []string{expected, expected}, observeTwice(t, func(ctx context.Context, run *callkernel.Run) string {
		found, ok := errors.AsType[*url.Error](failStep(ctx, run, "charge", &url.Error{Op: "Post", Err: context.DeadlineExceeded}))
		if !ok {
			return "no match"
		}
		return fmt.Sprintf("%s %t %t", found.Op, found.Timeout(), errors.Is(found.Err, context.DeadlineExceeded))
	}))
}

func TestReplayThatComparesWrappedErrorIsSuspendedBeforeAnotherBranch(t *testing.T) {
	chargeByCause := func(ctx context.Context, run *callkernel.Run) error {
		found, ok := errors.AsType[*url.Error](failStep(ctx, run, "card", &url.Error{Err: errTransient}))
		if ok && found.Err == errTransient { //nolint:errorlint // The comparison tells the original from its substitute.
			return newChildStep(charge, "account", 1)(ctx, run)
		}
		return newChildStep(charge, "invoice", 2)(ctx, run)
	}
	open := startOpenRun(t, chargeByCause)
	open.restartWith(chargeByCause)
	open.requireSuspended(t, `another branch after the error of step "card"`)
	require.Equal(t, []int{1}, listEffects(t, open.callee, "charge"))
}
