package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/cpustat"
	"github.com/gulmarfreight/callkernel/internal/placement"
)

// Leadership slowly leaves a host that stays much busier than those of its followers. Each node sends its load to the preferred nodes
// of the instances that are placed on it. Those alone decide (placement.Balancer) and report their delegates, so all leaders agree.
//
// Independent deciders choose the same idle node, so a move needs the service's whole budget. The loads then show every earlier move.
// Only a node that is behind needs less.
const (
	loadInterval = 4 * time.Second
	// loadTimeout is the age from which a node's load is unknown. It allows for lost frames and a congested sender.
	loadTimeout = 5 * loadInterval
)

// loadFramePrefix precedes the JSON of a placement.Load. Only a node whose report has AcceptsLoads gets such a frame.
var loadFramePrefix = []byte("load")

// balancingReport is the part of a report that balances the hosts.
type balancingReport struct {
	AcceptsLoads bool `json:"accepts_loads,omitempty"`
	// Delegates names, for instances that prefer the sender, the node that should lead instead.
	Delegates map[string]string `json:"delegates,omitempty"`
}

// balancing is the state behind the node's balancingReport. Node.mutex guards it.
type balancing struct {
	sample                    cpustat.Times
	sampleTime, nextCheckTime time.Duration
	balancers                 []placement.Balancer
	// hostLoad is the latest load of this node, or nil.
	hostLoad *placement.Load
}

// reportedLoad is the latest load that has arrived on a connection.
type reportedLoad struct {
	placement.Load
	receiveTime time.Duration
}

// receiveLoad reports whether frame has a load.
func (c *reportConn) receiveLoad(frame []byte, now time.Duration) bool {
	encoded, isLoad := bytes.CutPrefix(frame, loadFramePrefix)
	if received := (reportedLoad{receiveTime: now}); isLoad && json.Unmarshal(encoded, &received.Load) == nil {
		c.load = received
	}
	return isLoad
}

// checkBalance runs on each tick.
func (n *Node) checkBalance() {
	if n.options.Environment.ReadCPUTimes == nil {
		return
	}
	if b, now := &n.health.balancing, n.getTime(); now >= b.nextCheckTime {
		b.nextCheckTime = now + loadInterval
		n.updateBalancers(n.exchangeLoads())
	}
	n.updateDelegates()
}

// exchangeLoads sends this node's load, and returns it with the recent ones of the other nodes.
func (n *Node) exchangeLoads() map[string]placement.Load {
	loads, now := map[string]placement.Load{}, n.getTime()
	n.health.hostLoad = nil
	if own, isKnown := n.measureLoad(); isKnown {
		loads[n.options.Self.Name], n.health.hostLoad = own, &own
		n.sendLoad(own)
	}
	for _, conn := range n.members.conns {
		sender, isRecent := n.members.findSender(conn), conn.load.receiveTime != 0 && now-conn.load.receiveTime <= loadTimeout
		if sender != nil && isRecent && !sender.report.IsLeaving {
			loads[conn.node] = conn.load.Load
		}
	}
	return loads
}

// measureLoad returns the load since its previous call. A quiescent node has no work to balance, and saves the measurement.
func (n *Node) measureLoad() (_ placement.Load, isKnown bool) {
	b := &n.health.balancing
	previous, elapsed := b.sample, float64(n.getTime()-b.sampleTime)
	if b.sample, b.sampleTime = (cpustat.Times{}), n.getTime(); n.isQuiescent {
		return placement.Load{}, false
	}
	sample, err := n.options.Environment.ReadCPUTimes()
	if err != nil || sample.Idle == 0 { // A sandbox may report only zeros.
		return placement.Load{}, false
	}
	b.sample = sample
	return placement.Load{
		CoreCount: sample.CoreCount, IdleShare: float64(sample.Idle-previous.Idle) / elapsed / float64(sample.CoreCount),
		InstanceCores: float64(sample.Process-previous.Process) / elapsed / float64(max(len(n.running), 1)),
		PeerCounts:    n.mux.CountInstanceStreams(), IsBehind: n.isBehind(),
	}, sample.CoreCount == previous.CoreCount
}

// sendLoad uses the connections that this node has dialed, so that each receiver has one with a recent load.
func (n *Node) sendLoad(own placement.Load) {
	isReceiver := map[string]bool{}
	for _, name := range n.listPlacedInstances() {
		isReceiver[n.targets.orders[name][0]] = true
	}
	encoded, _ := json.Marshal(own) // Its numbers are finite.
	frame := append(bytes.Clone(loadFramePrefix), encoded...)
	for _, conn := range n.members.conns {
		if isReceiver[conn.node] && conn.IsOutbound() && conn.report.AcceptsLoads {
			conn.Send(frame)
		}
	}
}

func (n *Node) updateBalancers(loads map[string]placement.Load) {
	b := &n.health.balancing
	maps.DeleteFunc(loads, func(node string, _ placement.Load) bool { return n.findHealthReport(node).Penalty > 0 }) // It should run nothing.
	var balancers []placement.Balancer
	for _, name := range n.listPlacedInstances() {
		nodes := n.targets.listPlacedNodes(name)
		if nodes[0] != n.options.Self.Name {
			continue
		}
		balancer := placement.Balancer{Instance: name}
		index := slices.IndexFunc(b.balancers, func(previous placement.Balancer) bool { return previous.Instance == name })
		if index >= 0 && slices.Contains(nodes, b.balancers[index].GetLeader(nodes)) {
			balancer = b.balancers[index]
		}
		balancer.Update(n.getTime(), nodes, loads, n.random)
		balancers = append(balancers, balancer)
	}
	b.balancers = balancers
}

// updateDelegates confirms the moves that the budget allows, and reports the state of the balancers.
func (n *Node) updateDelegates() {
	report, self := &n.health.report, n.options.Self.Name
	delegates := map[string]string{}
	for index := range n.health.balancers {
		balancer := &n.health.balancers[index]
		name := balancer.Instance
		if balancer.Candidate != "" && (n.health.budget.IsFull(n.getTime()) || balancer.IsUrgent && n.health.budget.HasMove(n.getTime())) {
			balancer.ConfirmMove(self)
			n.spendMove()
		}
		if previous := report.Delegates[name]; balancer.Delegate != previous {
			n.logger.Info("the load of the hosts changes the preferred leader", "instance", name, "leader", cmp.Or(balancer.Delegate, self),
				"previous_leader", cmp.Or(previous, self))
		}
		if balancer.Delegate != "" {
			delegates[name] = balancer.Delegate
		}
	}
	report.AcceptsLoads, report.Delegates = true, delegates
}

// findDelegate returns the node that should lead instance in place of its preferred one, or "".
func (n *Node) findDelegate(instance string) string {
	if order := n.targets.orders[instance]; len(order) > 0 {
		return n.findHealthReport(order[0]).Delegates[instance]
	}
	return ""
}
