package checker

import (
	"errors"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// maxWorkerCount bounds the number of partitions that are in memory at once.
const maxWorkerCount = 4

// Checker is the Recorder that collects a whole history. It is safe for concurrent use.
type Checker struct {
	mutex        sync.Mutex
	partitions   partitionSet
	encodedEvent []byte
	err          error
}

// New returns a Checker that keeps a large history in a temporary file in spillDirectory, or all of
// it in memory if spillDirectory is empty.
func New(spillDirectory string) *Checker {
	return &Checker{partitions: newPartitionSet(spillDirectory)}
}

// Record adds event to the group of each subject whose rules need it.
func (c *Checker) Record(event Event) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.encodedEvent = AppendEvent(c.encodedEvent[:0], &event)
	isChild := !event.Parent.IsZero()
	provesCommit := event.Kind == KindCommitted || event.Kind == KindCallRow || event.Kind == KindResultRow
	if !event.CallID.IsZero() {
		c.addToGroup(subjectCall, event.CallID)
	}
	if isChild && (event.Kind == KindResultRow || event.Kind == KindCompensationRow) {
		c.addToGroup(subjectCall, event.Parent)
	}
	isDeduplicated := isChild || event.HasFlag(FlagIdempotent)
	if event.CallID.IsZero() || (provesCommit && isDeduplicated) {
		c.addToGroup(subjectToken, base.CallID{Epoch: base.Epoch(event.Token)})
	}
	// A lost row is not part of the commit order of the database that replaced it.
	if event.OrderingKey != 0 && !event.HasFlag(FlagLost) && (event.Kind == KindResultRow || event.Kind == KindEffectRow) {
		c.addToGroup(subjectOrderingKey, base.CallID{Epoch: base.Epoch(event.OrderingKey)})
	}
}

func (c *Checker) addToGroup(kind subjectKind, id base.CallID) {
	if c.err == nil {
		c.err = c.partitions.addEvent(subject{id, kind}, c.encodedEvent)
	}
}

// Check applies every rule to the events recorded so far. An error means that the check could not
// be made; violations are in the summary, which [Merge] turns into a report.
func (c *Checker) Check(options Options) (Summary, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return Summary{}, c.err
	}
	if options.IsReplicated != nil {
		options.Losses = slices.DeleteFunc(slices.Clone(options.Losses), func(loss Loss) bool { return options.IsReplicated(loss.Instance) })
	}
	if options.Hosts != nil && (options.PartialRunStates || len(options.Losses) > 0) {
		return Summary{}, errors.New("Options.Hosts cannot be combined with PartialRunStates or Losses")
	}
	if options.VisitCall != nil {
		options.VisitCall = serializeVisits(options.VisitCall)
	}
	lineage, err := buildLineage(&c.partitions, options.Losses)
	if err != nil {
		return Summary{}, err
	}
	return c.checkPartitions(options, lineage)
}

func serializeVisits(visitCall func(Call)) func(Call) {
	var mutex sync.Mutex
	return func(call Call) {
		mutex.Lock()
		defer mutex.Unlock()
		visitCall(call)
	}
}

func (c *Checker) checkPartitions(options Options, lineage lineage) (Summary, error) {
	partitionCount := len(c.partitions.partitions)
	evaluators := make([]evaluator, min(partitionCount, maxWorkerCount, runtime.GOMAXPROCS(0)))
	var workers errgroup.Group
	for workerIndex := range evaluators {
		evaluators[workerIndex] = evaluator{options: options, lineage: lineage}
		workers.Go(func() (err error) {
			var reader groupReader
			for index := workerIndex; index < partitionCount && err == nil; index += len(evaluators) {
				err = reader.visitGroups(&c.partitions, index, evaluators[workerIndex].checkGroup)
			}
			return err
		})
	}
	err := workers.Wait()
	var summary Summary
	if options.Hosts != nil {
		summary.HostIndex, summary.HasMovedInstances = options.Hosts.Index, options.Hosts.hasMovedInstances()
	}
	for index := range evaluators {
		summary.addSummary(&evaluators[index].summary)
		for hostIndex, word := range evaluators[index].summary.Links {
			summary.Links.addWord(hostIndex, word)
		}
	}
	return summary, err
}

// Close releases the temporary file.
func (c *Checker) Close() error { return c.partitions.close() }
