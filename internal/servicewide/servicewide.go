// Package servicewide runs an operator's query, backup or repair on many instances through their admin API. It repeats a request
// through failovers, and reports each instance that it has not completed.
package servicewide

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	// maxConcurrentInstances bounds the open files and connections. Each node works on only a few of its requests at a time.
	maxConcurrentInstances = 64
	retryDelay             = 250 * time.Millisecond
	// maxLongAttemptCount bounds the attempts that each take Operation.RetryTimeout before they fail.
	maxLongAttemptCount = 3
)

// transientCodes are the errors after which another node may run the instance.
var transientCodes = []base.Code{adminapi.CodeUnreachable, base.CodeMoved, base.CodeStopped, base.CodeCommitUnknown, base.CodeSyncFailed}

// errAbandoned is the cause with which a failure of one instance ends the requests to the others.
var errAbandoned = errors.New("another instance has failed")

// Operation holds what all operations share.
type Operation struct {
	Instances adminapi.Fleet
	// RetryTimeout is how long an instance may be unavailable.
	RetryTimeout time.Duration
	// Progress must not be nil.
	Progress *Progress
}

// Progress can be read while an operation runs.
type Progress struct {
	// InstanceCount counts the completed instances, and ByteCount the transferred bytes.
	InstanceCount, ByteCount atomic.Int64
}

// Write counts data.
func (p *Progress) Write(data []byte) (int, error) {
	p.ByteCount.Add(int64(len(data)))
	return len(data), nil
}

// runOnInstances returns the replies in the order of the instances. With stopsAtFailure, a failure that is not transient ends the other
// requests, and the result omits those instances.
func runOnInstances[Result any](
	ctx context.Context, o Operation, stopsAtFailure bool, send func(context.Context, adminapi.Target) (Result, error),
) []adminapi.Reply[Result] {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	slots := semaphore.NewWeighted(maxConcurrentInstances)
	replies := adminapi.Broadcast(o.Instances, func(target adminapi.Target) (result Result, err error) {
		if err = slots.Acquire(ctx, 1); err == nil {
			defer slots.Release(1)
			result, err = repeatThroughFailovers(ctx, o.RetryTimeout, func() (Result, error) { return send(ctx, target) })
		}
		switch {
		case err == nil:
			o.Progress.InstanceCount.Add(1)
		case ctx.Err() != nil:
			err = base.Errorf(base.CodeCancelled, "%w", context.Cause(ctx))
		case stopsAtFailure && !isTransient(err):
			cancel(errAbandoned)
		}
		return result, err
	})
	return slices.DeleteFunc(replies, func(reply adminapi.Reply[Result]) bool {
		return reply.Error != nil && errors.Is(reply.Error, errAbandoned)
	})
}

func isTransient(err error) bool {
	return slices.Contains(transientCodes, base.GetCode(err)) && !errors.Is(err, adminapi.ErrUnknownRoute)
}

// repeatThroughFailovers gives up once the attempts have failed for timeout. A long attempt has probably met another failover, so
// it starts that period again.
func repeatThroughFailovers[Result any](ctx context.Context, timeout time.Duration, attempt func() (Result, error)) (Result, error) {
	var deadline time.Time
	for longAttemptCount := 0; ; {
		startTime := time.Now()
		result, err := attempt()
		if !isTransient(err) {
			return result, err
		}
		isLong := time.Since(startTime) >= timeout
		if isLong {
			longAttemptCount++
		}
		if isLong || deadline.IsZero() {
			deadline = time.Now().Add(timeout)
		}
		if longAttemptCount == maxLongAttemptCount || time.Now().After(deadline) {
			return result, base.Errorf(adminapi.CodeUnreachable, "%s", strings.TrimPrefix(err.Error(), string(adminapi.CodeUnreachable)+": "))
		}
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case <-time.After(retryDelay):
		}
	}
}
