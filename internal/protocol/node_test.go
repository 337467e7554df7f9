package protocol

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/flowcontrol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// testNode is one machine of a testPair, with the host and the storage that it runs on.
type testNode struct {
	Host

	pair    *testPair
	name    string
	other   *testNode
	storage *memoryStorage
	machine *Machine
	// attempts have started and not returned, whether or not they are still current.
	attempts map[base.CallID]*Attempt
}

type testFunction FunctionKind

func (f testFunction) Kind() FunctionKind { return FunctionKind(f) }

// start replaces the machine by one that knows only what was committed.
func (n *testNode) start() {
	self, _ := testDirectory.GetInstance(n.name)
	n.attempts = map[base.CallID]*Attempt{}
	limits := base.NewDefaultLimits()
	limits.StartReportDelay = 0 // The report then races with the other messages without a step of the clock.
	if n.pair.hasEarlyResults {
		limits.EarlyResultDelay = time.Millisecond
	}
	n.machine = New(Options{
		Self: self, Directory: testDirectory, Limits: limits, Storage: n.storage, Host: n, HasReplicas: n.pair.hasEarlyResults,
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	}, n.storage.openEpoch(), n.pair.now)
	kind := ResultHook
	if n == n.pair.callee {
		kind = n.pair.handlerKind
	}
	if kind != ResultHook || !n.pair.hasEarlyResults {
		n.pair.require(n.machine.Register(testMethod, Policy{}, testFunction(kind)) == nil, "Register failed")
	}
	n.runCycle(n.machine.Start)
}

func (n *testNode) crash() {
	for _, s := range n.other.machine.listSessions() {
		n.other.runCycle(func() { n.other.machine.HandleClose(s.conn, errPeerUnresponsive) })
	}
}

// runCycle does what the engine does for one batch.
func (n *testNode) runCycle(input func()) {
	m, entries := n.machine, n.storage.entries
	m.SetTime(n.pair.now)
	input()
	m.Advance(flowcontrol.WriterLoad{BatchSize: m.limits.BatchSize})
	if n.pair.failNextCommit {
		n.pair.failNextCommit, n.storage.entries = false, entries
		m.Rollback()
	} else {
		if m.NeedsCommit() {
			m.Flush(false)
		}
		m.Commit()
	}
	n.pair.observeStates()
	m.Release()
}

// runJobs runs up to limit jobs, and returns the calls whose functions ran in the transaction.
func (n *testNode) runJobs(limit int) (ids []base.CallID) {
	for range limit {
		job, ok := n.machine.NextJob()
		if !ok {
			break
		}
		if job.Function != nil {
			ids = append(ids, job.GetCallID())
			n.machine.FinishJob(job, nil, nil)
		}
	}
	return ids
}

func (n *testNode) getSession() *session { return n.machine.getPeer(n.other.name).session }

func (*testNode) AbandonDial(string) {}

func (n *testNode) Dial(string, string) {
	local, remote := &testConn{node: n, isOutbound: true}, &testConn{node: n.other}
	local.remote, remote.remote = remote, local
	for _, conn := range []*testConn{local, remote} {
		n.pair.control.push(func() { conn.node.runCycle(func() { conn.node.machine.HandleOpen(conn) }) })
	}
}

func (*testNode) PublishCall(*record.CallRecord) {}

func (n *testNode) StartAttempt(attempt *Attempt, job Job) {
	n.attempts[job.GetCallID()] = attempt
	n.pair.logf("%s: attempt %d of call %d starts", n.name, job.Run.Attempt, n.pair.getCallNumber(job.GetCallID()))
}

func (*testNode) EndAttempt(*Attempt, error) {}

func (*testNode) GetAttemptDelay(base.MethodName) time.Duration { return 0 }

// testConn hands messages about calls to the test, and delivers all others at once.
type testConn struct {
	node       *testNode
	remote     *testConn
	isOutbound bool
}

func (c *testConn) Peer() string     { return c.node.other.name }
func (c *testConn) IsOutbound() bool { return c.isOutbound }
func (*testConn) BufferedBytes() int { return 0 }
func (*testConn) PauseReading()      {}
func (*testConn) ResumeReading()     {}

func (c *testConn) Close() {
	c.runAtRemote(func(m *Machine) { m.HandleClose(c.remote, errPeerUnresponsive) })
}

func (c *testConn) Send(data []byte) {
	frame, err := wire.DecodeFrame(slices.Clone(data))
	c.node.pair.require(err == nil, "DecodeFrame: %v", err)
	for _, message := range frame.Messages {
		single := wire.Frame{Header: frame.Header, Messages: []wire.Message{message}}
		if text := describeMessage(message); text != "" {
			c.node.pair.recordMessage(sentMessage{to: c.node.other, frame: single, text: text + c.node.pair.describeCallerEpoch(message)})
		} else {
			c.runAtRemote(func(m *Machine) { m.HandleFrame(c.remote, single) })
		}
	}
}

func (c *testConn) runAtRemote(input func(*Machine)) {
	remote := c.remote.node
	c.node.pair.control.push(func() { remote.runCycle(func() { input(remote.machine) }) })
}
