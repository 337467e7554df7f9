package main

import (
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
)

type eventKind string

// Observations of clients and handlers, recorded outside the databases.
const (
	callPlanned       eventKind = "call_planned" // before the transaction or CallChild
	callCommitted     eventKind = "call_committed"
	callRolledBack    eventKind = "call_rolled_back"
	callResubmitted   eventKind = "call_resubmitted"
	keyReused         eventKind = "key_reused" // an idempotency key with another request
	keysProbed        eventKind = "keys_probed"
	keysRefused       eventKind = "keys_refused" // an unexpected error for a batch of idempotency keys
	resultRead        eventKind = "result_read"
	statusSeen        eventKind = "status_seen"
	statusPolled      eventKind = "status_polled"
	lookupFailed      eventKind = "lookup_failed"
	lookupExpired     eventKind = "lookup_expired"
	waitReturned      eventKind = "wait_returned"
	earlyWaitReturned eventKind = "early_wait_returned"
	earlyStatusRead   eventKind = "early_status_read"
	cancelIssued      eventKind = "cancel_issued" // inside a transaction that may not commit
	cancelProbed      eventKind = "cancel_probed" // WaitCancel on an id without a cancelCommitted
	cancelCommitted   eventKind = "cancel_committed"
	cancelAnswered    eventKind = "cancel_answered"
	attemptStarted    eventKind = "attempt_started"
	attemptReturned   eventKind = "attempt_returned"
	attemptExpired    eventKind = "attempt_expired"
	workStarted       eventKind = "work_started"
	stepExecuted      eventKind = "step_executed"
	stepReturned      eventKind = "step_returned"
	sleepReturned     eventKind = "sleep_returned"
	cancelDisabled    eventKind = "cancel_disabled"
	abortStarted      eventKind = "abort_started"
	functionExited    eventKind = "function_exited" // by runtime.Goexit
	clockStepped      eventKind = "clock_stepped"
	drainFinished     eventKind = "drain_finished"
	moveAttempted     eventKind = "move_attempted"   // Value describes each step that was not refused
	commitUnknown     eventKind = "commit_unknown"   // instead of callCommitted or callRolledBack
	cancelRequested   eventKind = "cancel_requested" // before Node.Cancel
	registerAccessed  eventKind = "register_accessed"
	instanceTakenOver eventKind = "instance_taken_over" // Attempt is the node's SchemaVersion
	kernelRestarted   eventKind = "kernel_restarted"    // within a process, at some time since Since
	caseSelected      eventKind = "case_selected"       // Attempt is the number of the step
	redriveRepeated   eventKind = "redrive_repeated"    // Value is the re-drive's id, and Message the ids that FindCalls yielded
	workflowFailed    eventKind = "workflow_failed"
	queryFailed       eventKind = "query_failed"
	nodeOpened        eventKind = "node_opened" // Open or OpenNode has returned
	instanceActive    eventKind = "instance_active"
	instanceStopped   eventKind = "instance_stopped" // with an error
)

// Rows that the application commits. They enter the record when a database is discarded or the run ends.
const (
	callRow          eventKind = "call_row"
	cancelRow        eventKind = "cancel_row"
	effectRow        eventKind = "effect_row"
	resultRow        eventKind = "result_row"
	abortRow         eventKind = "abort_row"
	compensationRow  eventKind = "compensation_row"
	fireRow          eventKind = "fire_row"
	registerRow      eventKind = "register_row"
	signalRow        eventKind = "signal_row"
	signalEffectRow  eventKind = "signal_effect_row"
	tickRow          eventKind = "tick_row" // Since is the time of the tick
	uniqueSetRow     eventKind = "unique_set_row"
	uniqueFireRow    eventKind = "unique_fire_row"
	partRow          eventKind = "part_row"
	redriveRow       eventKind = "redrive_row"
	redriveEffectRow eventKind = "redrive_effect_row"
	redriveResultRow eventKind = "redrive_result_row"
)

func (kind eventKind) isRow() bool { return strings.HasSuffix(string(kind), "_row") }

// Actions of the supervisor.
const (
	runStarted       eventKind = "run_started"  // Value is the topology
	replicaLost      eventKind = "replica_lost" // a node's disk was emptied, rolled back or damaged
	fileDamaged      eventKind = "file_damaged"
	waitEnded        eventKind = "wait_ended"      // for the condition Value; Message is empty unless it timed out
	commitsResumed   eventKind = "commits_resumed" // after a majority had started at Since
	faultStarted     eventKind = "fault_started"
	faultEnded       eventKind = "fault_ended"
	cacheDropped     eventKind = "cache_dropped" // a power loss discarded an unsynced file
	diskReplaced     eventKind = "disk_replaced"
	diskRecovered    eventKind = "disk_recovered"
	callReported     eventKind = "call_reported" // by a recovery, in the list Value
	callResolved     eventKind = "call_resolved"
	processStarted   eventKind = "process_started"
	shutdownSignaled eventKind = "shutdown_signaled"
	processFailed    eventKind = "process_failed"
	instanceRemoved  eventKind = "instance_removed" // Value describes what is still open
	instanceAdded    eventKind = "instance_added"
	downgradeStarted eventKind = "downgrade_started"
)

type event struct {
	Kind     eventKind
	Time     time.Time
	Instance string `json:",omitzero"`
	// Since is when the operation began whose outcome the event holds.
	Since time.Time `json:",omitzero"`
	// Node is set if OpenNode runs Instance.
	Node   string          `json:",omitzero"`
	Access *registerAccess `json:",omitzero"`
	// Process counts the starts or takeovers of Instance.
	Process int `json:",omitzero"`
	// Token is the application's own name for a call, independent of CallID.
	Token    string              `json:",omitzero"`
	Plan     *plan               `json:",omitzero"`
	Probe    *keyProbe           `json:",omitzero"`
	CallID   callkernel.CallID   `json:",omitzero"`
	CancelID callkernel.CancelID `json:",omitzero"`
	State    callkernel.State    `json:",omitzero"`
	Code     callkernel.Code     `json:",omitzero"`
	Callee   string              `json:",omitzero"`
	Revision uint64              `json:",omitzero"`
	Value    string              `json:",omitzero"`
	Stopped  bool                `json:",omitzero"`
	Attempt  int                 `json:",omitzero"`
	// WorkingCount is set in workStarted, and Retention in lookupExpired, keysProbed and a resultRead whose request has expired.
	WorkingCount int32         `json:",omitzero"`
	Retention    time.Duration `json:",omitzero"`
	// Message is that of the callkernel.Error with Code.
	Message string `json:",omitzero"`
	// Method, Caller and Metadata are what the kernel says about the call, and RequestHash identifies
	// the request that it passed on.
	Method      string            `json:",omitzero"`
	Caller      string            `json:",omitzero"`
	Metadata    map[string]string `json:",omitzero"`
	RequestHash uint32            `json:",omitzero"`
	// IsOldRelease marks the events of a process that has yet to be upgraded.
	IsOldRelease bool `json:",omitzero"`
	// Lost marks a row that was committed and then discarded with its database.
	Lost bool `json:",omitzero"`
}

func (e event) getNode() string { return cmp.Or(e.Node, e.Instance) }

func (e event) withError(err error) event {
	if coded, ok := errors.AsType[*callkernel.Error](err); ok {
		e.Code, e.Message = coded.Code, coded.Message[:min(len(coded.Message), maxMessageBytes)]
	}
	return e
}

// maxMessageBytes keeps an event below PIPE_BUF.
const maxMessageBytes = 200

// writeEvent sends observed with one write below PIPE_BUF, which is atomic. So all processes share
// one pipe, a kill truncates no event, and the record's order agrees with causality.
func writeEvent(pipe io.Writer, observed event) {
	if observed.Time.IsZero() {
		observed.Time = time.Now()
	}
	if err := json.NewEncoder(pipe).Encode(observed); err != nil {
		panic(err) // An incomplete record cannot be checked.
	}
}

// collector reads the events of all processes, and copies them to record.jsonl.
type collector struct {
	pipe   *os.File
	done   chan error
	mutex  sync.Mutex
	events []event
}

func startCollector(directory string) (*collector, error) {
	file, err := os.Create(filepath.Join(directory, "record.jsonl"))
	if err != nil {
		return nil, err
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	c := &collector{pipe: writer, done: make(chan error, 1)}
	go func() {
		err := c.readEvents(io.TeeReader(reader, file))
		// After an error, the supervisor still has to write events while it stops the processes and unmounts their disks.
		_, drainErr := io.Copy(io.Discard, reader)
		c.done <- errors.Join(err, drainErr, reader.Close(), file.Close())
	}()
	return c, nil
}

func (c *collector) readEvents(reader io.Reader) error {
	for decoder := json.NewDecoder(reader); decoder.More(); {
		var observed event
		if err := decoder.Decode(&observed); err != nil {
			return err
		}
		c.mutex.Lock()
		c.events = append(c.events, observed)
		c.mutex.Unlock()
	}
	return nil
}

func (c *collector) record(observed event) { writeEvent(c.pipe, observed) }

func (c *collector) getEvents() []event {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clip(c.events)
}

// waitForEvent passes each event that happens from now on to matches, until that returns true.
func (c *collector) waitForEvent(ctx context.Context, matches func(event) bool) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for start, index := time.Now(), len(c.getEvents()); ctx.Err() == nil; sleep(ctx, 10*time.Millisecond) {
		for events := c.getEvents(); index < len(events); index++ {
			if events[index].Time.After(start) && matches(events[index]) {
				return nil
			}
		}
	}
	return ctx.Err()
}

// finish returns the record. Every instance must have exited.
func (c *collector) finish() ([]event, error) {
	err := errors.Join(c.pipe.Close(), <-c.done)
	return c.events, err
}

// schema has no unique constraint, which would hide a duplicate.
const schema = `CREATE TABLE IF NOT EXISTS audit_rows (kind TEXT NOT NULL, token TEXT NOT NULL, event TEXT NOT NULL)`

type querier interface {
	QueryContext(ctx context.Context, query string, args ...any) (*sql.Rows, error)
}

func queryRows(ctx context.Context, database querier, condition string, args ...any) ([]event, error) {
	rows, err := database.QueryContext(ctx, "SELECT event FROM audit_rows WHERE "+condition+" ORDER BY rowid", args...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	var events []event
	for rows.Next() {
		var encoded []byte
		var row event
		if err := rows.Scan(&encoded); err != nil {
			return nil, err
		}
		if err := json.Unmarshal(encoded, &row); err != nil {
			return nil, err
		}
		events = append(events, row)
	}
	return events, rows.Err()
}
