package node

import (
	"context"
	"fmt"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/node/forwarding"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
)

func newForwarder(n *Node) *forwarding.Forwarder {
	options := &n.options
	return forwarding.New(forwardingHost{n}, forwarding.Options{
		Node: options.Self.Name, Service: options.Self.Service, ProcessID: n.processID, Lifetime: n.lifetime, Scheduler: n.scheduler,
		GetDirectory: options.GetDirectory, Limits: options.Limits, Logger: n.logger, Interceptor: options.Interceptor, ResultHooks: options.ResultHooks,
		RequestNetwork: n.mux.NewNodeEndpoint("requests", false), QueryNetwork: n.mux.NewQueryEndpoint(), SuspectInstance: n.mux.SuspectInstance,
	})
}

// forwardingHost implements forwarding.Host.
type forwardingHost struct{ *Node }

func (h forwardingHost) GetLeader(instance string) forwarding.Leader {
	found := (*h.leaders.Load())[instance]
	return forwarding.Leader{Node: found.node, Term: found.term, IsReady: found.isReady}
}

func (h forwardingHost) FollowInstance(instance string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requestedInstances[instance] = true
	h.targets.addNeighbors(instance)
}

func (h forwardingHost) FindEngine(instance string) (*engine.Engine, forwarding.Kernel) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if known := h.instances[instance]; known != nil && known.isReady() {
		return known.engine, known.kernel
	}
	return nil, nil
}

func (h forwardingHost) FindQueries(instance string) (forwarding.Kernel, *forwarding.QueryRegistry) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if known := h.instances[instance]; known != nil && known.kernel != nil {
		return known.kernel, &known.kernel.queries
	}
	return nil, nil
}

func (h forwardingHost) ParksWaits(node string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	m := h.members.byName[node]
	return m != nil && m.report.DatabaseFormat > record.Format7
}

func (h forwardingHost) CanLeaveFullDisk(instance string) bool {
	replicas := h.getReplicas()
	return replicas != nil && !h.isPinned() && replicas.HasSpaceOnlyOnFollowers(instance)
}

func (h forwardingHost) DrawRandom() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.random.Uint64()
}

// followLeaderClock reads the clock of the other process that runs held, if that is due.
func (n *Node) followLeaderClock(held *instance) {
	isFirstReadPending := false
	if n.followsLeaderClock(held) {
		isFirstReadPending = n.Forwarder.FollowLeaderClock(
			held.name, held.runner.node, held.runner.processID, n.scaleTimeout(responseTimeout), n.signal.Notify)
	}
	held.hasClockReading = n.hasClockReading(held)
	held.awaitsClockReading = isFirstReadPending && !held.hasClockReading
}

func (n *Node) followsLeaderClock(held *instance) bool {
	_, isRunning := n.members.findRun(held)
	return isRunning && !n.isPinned() && !n.isLeaving
}

func (n *Node) hasClockReading(held *instance) bool {
	if held.hasClockReading {
		return true
	}
	_, isKnown := n.Forwarder.ReadProcessClock(held.runner.processID)
	return isKnown
}

// explainMissingClockReading keeps a rollout from stopping a leader whose deadline clock this node could not continue.
func (n *Node) explainMissingClockReading() string {
	for _, name := range n.listPlacedInstances() {
		if held := n.instances[name]; held != nil && n.followsLeaderClock(held) && !n.hasClockReading(held) {
			return fmt.Sprintf("it has yet to read the clock of node %s, which runs instance %s", held.runner.node, name)
		}
	}
	return ""
}

// RegisterQuery adds handler at Start, which also reports declarationErr.
func (k *Kernel) RegisterQuery(name base.MethodName, policy protocol.Policy, handler forwarding.QueryHandler, declarationErr error) {
	k.queries.Register(k.Self.Service, name, policy, handler, declarationErr)
}

// WaitUntilActive implements forwarding.Kernel.
func (k *Kernel) WaitUntilActive(ctx context.Context) error {
	current := k.current.Load()
	if current != nil && k.IsKnownActive(current) {
		return nil
	}
	var err error
	if current == nil || !current.IsActive() { // The writer can be busy for long, as with a migration.
		err = k.WaitUntil(ctx, (*protocol.Machine).CheckActive)
	}
	if err == nil {
		k.activeEngine.Store(current)
	}
	return err
}

// IsKnownActive implements forwarding.Kernel.
func (k *Kernel) IsKnownActive(running *engine.Engine) bool { return k.activeEngine.Load() == running }
