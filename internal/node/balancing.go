package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/cpustat"
	"github.com/gulmarfreight/callkernel/internal/placement"
)

// Leadership slowly leaves a host that stays much busier than those of its followers. Each node sends its load to the preferred nodes
// of the instances that are placed on it. Those alone decide (placement.Balancer) and report their delegates, so all leaders agree.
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
	balancers                 map[string]*placement.Balancer
}

// reportedLoad is the latest load that has arrived on a connection.
type reportedLoad struct {
	placement.Load
	receiveTime time.Duration
}

// receiveLoad reports whether frame has a load.
func (c *reportConn) receiveLoad(frame []byte, now time.Duration) bool {
	encoded, isLoad := bytes.CutPrefix(frame, loadFramePrefix)
	if isLoad && json.Unmarshal(encoded, &c.load.Load) == nil {
		c.load.receiveTime = now
	}
	return isLoad
}

// checkBalance runs on each tick.
func (n *Node) checkBalance() {
	b, now := &n.health.balancing, n.getTime()
	if n.options.Environment.ReadCPUTimes == nil || now < b.nextCheckTime {
		return
	}
	b.nextCheckTime = now + loadInterval
	loads := map[string]placement.Load{}
	if own, isKnown := n.measureLoad(); isKnown {
		loads[n.options.Self.Name] = own
		n.sendLoad(own)
	}
	for _, conn := range n.members.conns {
		sender, isRecent := n.members.findSender(conn), conn.load.receiveTime != 0 && now-conn.load.receiveTime <= loadTimeout
		if sender != nil && isRecent && !sender.report.IsLeaving {
			loads[conn.node] = conn.load.Load
		}
	}
	n.updateDelegates(loads)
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

func (n *Node) updateDelegates(loads map[string]placement.Load) {
	b, report := &n.health.balancing, balancingReport{AcceptsLoads: true, Delegates: map[string]string{}}
	balancers := map[string]*placement.Balancer{}
	for _, name := range n.listPlacedInstances() {
		nodes := n.targets.listPlacedNodes(name)
		if nodes[0] != n.options.Self.Name {
			continue
		}
		balancer := b.balancers[name]
		if balancer == nil || !slices.Contains(nodes, cmp.Or(balancer.Delegate, nodes[0])) {
			balancer = new(placement.Balancer)
		}
		previous := balancer.Delegate
		if balancer.Update(n.getTime(), nodes, loads, n.random); balancer.Delegate != previous {
			n.logger.Info("the load of the hosts changes the preferred leader", "instance", name, "leader", cmp.Or(balancer.Delegate, nodes[0]),
				"previous_leader", cmp.Or(previous, nodes[0]))
		}
		if balancers[name] = balancer; balancer.Delegate != "" {
			report.Delegates[name] = balancer.Delegate
		}
	}
	b.balancers, n.health.report.balancingReport = balancers, report
}

// findDelegate returns the node that should lead instance in place of its preferred one, or "".
func (n *Node) findDelegate(instance string) string {
	if order := n.targets.orders[instance]; len(order) > 0 {
		return n.findHealthReport(order[0]).Delegates[instance]
	}
	return ""
}
