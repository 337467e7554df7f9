package adminapi

import (
	"context"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// maxConcurrentRequests is high enough that the timeouts of unreachable instances overlap.
const maxConcurrentRequests = 4096

// Target is one instance of a fleet.
type Target struct {
	Name      string
	Service   string
	Inspector Inspector
	// Controller is nil for a database file.
	Controller Controller
	// Directory is the one that lists the instance, or nil.
	Directory *directory.Snapshot
	// compareLocks, if set with Directory, compares that with the lock of the node that runs the instance.
	compareLocks func(context.Context) (lockComparison, error)
}

// Fleet is a set of instances.
type Fleet []Target

// GetTarget returns the instance called name.
func (f Fleet) GetTarget(name string) (Target, bool) {
	index := slices.IndexFunc(f, func(target Target) bool { return target.Name == name })
	if index < 0 {
		return Target{}, false
	}
	return f[index], true
}

// Reply is one instance's result or error. A request of several pages can have both.
type Reply[Result any] struct {
	Instance string      `json:"instance"`
	Result   Result      `json:"result,omitzero"`
	Error    *base.Error `json:"error,omitzero"`
}

// Broadcast calls send concurrently for each instance, and returns the replies in fleet order.
func Broadcast[Result any](fleet Fleet, send func(Target) (Result, error)) []Reply[Result] {
	return mapConcurrently(fleet, func(target Target) Reply[Result] {
		result, err := send(target)
		return Reply[Result]{target.Name, result, convertError(err)}
	})
}

func mapConcurrently[Input, Output any](inputs []Input, convert func(Input) Output) []Output {
	outputs := make([]Output, len(inputs))
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for index, input := range inputs {
		group.Go(func() error {
			outputs[index] = convert(input)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return outputs
}

// Failure is an instance whose request failed.
type Failure struct {
	Instance string      `json:"instance"`
	Error    *base.Error `json:"error"`
}

// ListFailures returns the replies that have an error.
func ListFailures[Result any](replies []Reply[Result]) []Failure {
	failures := []Failure{}
	for _, reply := range replies {
		if reply.Error != nil {
			failures = append(failures, Failure{reply.Instance, reply.Error})
		}
	}
	return failures
}

// ScanPages yields the records that match filter, page by page. It ends after an error.
func (t Target) ScanPages(ctx context.Context, filter Filter) iter.Seq2[[]Record, error] {
	return func(yield func([]Record, error) bool) {
		for {
			page, err := t.Inspector.ListRecords(ctx, filter)
			if !yield(page.Records, err) || err != nil || page.NextCursor == 0 {
				return
			}
			filter.Cursor = page.NextCursor
		}
	}
}

// FindRecord asks every instance, since a call id does not name its caller, and returns the first
// answer. The error is CodeUnknownCall only if every instance has said so.
func (f Fleet) FindRecord(ctx context.Context, lookup Lookup) (Record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := Broadcast(f, func(target Target) (Record, error) {
		record, err := target.Inspector.FindRecord(ctx, lookup)
		if err == nil {
			cancel()
		}
		return record, err
	})
	if index := slices.IndexFunc(replies, func(reply Reply[Record]) bool { return reply.Error == nil }); index >= 0 {
		return replies[index].Result, nil
	}
	failures := slices.DeleteFunc(ListFailures(replies), func(failure Failure) bool { return failure.Error.Code == base.CodeUnknownCall })
	for _, failure := range failures {
		if failure.Error.Code == base.CodeExpired {
			return Record{}, base.Errorf(base.CodeExpired, "%s: %s", failure.Instance, failure.Error.Message)
		}
	}
	if len(failures) > 0 {
		return Record{}, base.Errorf(failures[0].Error.Code, "call %s was not found, but %d of %d instances gave no answer; %s: %s",
			lookup.CallID, len(failures), len(f), failures[0].Instance, failures[0].Error.Message)
	}
	return Record{}, base.Errorf(base.CodeUnknownCall, "no instance made call %s (instances asked: %d)", lookup.CallID, len(f))
}
