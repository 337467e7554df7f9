package placement

import (
	"cmp"
	"math/rand/v2"
	"time"
)

const (
	// A host is busy up to busyIdleShare, and has spare capacity from spareIdleShare.
	busyIdleShare  = 0.2
	spareIdleShare = 0.35
	// minIdleGain is the least difference between two idle shares that is not noise.
	minIdleGain = 0.03
	// An instance moves after its host has been too busy for a random time between minMoveDelay and maxMoveDelay. The nodes of a
	// host decide independently, and the later ones see the effect of the first move.
	minMoveDelay = 10 * time.Second
	maxMoveDelay = 40 * time.Second
	// returnDelayFactor lengthens that time for a return to the preferred node that relieves no host.
	returnDelayFactor = 4
	// A move costs a handshake with each peer of the instance, so that time is added again for each peersPerDelay of them.
	peersPerDelay = 100
	// urgentDelayFactor replaces that for a node that is behind.
	urgentDelayFactor = 0.5
)

// Load describes the cores that a node may use.
type Load struct {
	CoreCount int     `json:"core_count"`
	IdleShare float64 `json:"idle_share"`
	// InstanceCores is the number of cores that the node's process uses, divided by the instances that it runs.
	InstanceCores float64 `json:"instance_cores"`
	// PeerCounts holds the number of connected peers of each of those instances.
	PeerCounts map[string]int `json:"peer_counts,omitempty"`
	// IsBehind says that the transactions and frames of one of them wait long for their commit.
	IsBehind bool `json:"is_behind,omitempty"`
}

// IsBusy reports whether the host has too little idle time for its instances.
func (l Load) IsBusy() bool { return l.IdleShare <= busyIdleShare }

// getIdleShareWith returns the idle share that would remain after taking an instance from source.
func (l Load) getIdleShareWith(source Load) float64 {
	return l.IdleShare - source.InstanceCores/float64(max(l.CoreCount, 1))
}

// Balancer decides, on the preferred node of one instance, whether another of its placed nodes should lead it
// (journal/saturated-hosts.md). The zero value prefers no other node.
//
// After a move, the new host is expected to be twice as idle as the old one was. An instance that saturates its host by
// itself therefore stays, and no move is a reason for the opposite one.
type Balancer struct {
	Instance string
	// Delegate is the node that should lead instead of the preferred one, or empty.
	Delegate string
	// Candidate is the node that should lead next, or empty. ConfirmMove follows once the MoveBudget allows it.
	Candidate string
	// IsUrgent says that the leader is behind on a busy host.
	IsUrgent bool
	// imbalanceStart is when the present reason for a move began, or 0, and delay is how long it must last.
	imbalanceStart, delay time.Duration
}

// Update takes the placed nodes, of which the first is the preferred one, and the recent loads of those that can lead.
func (b *Balancer) Update(now time.Duration, nodes []string, loads map[string]Load, random *rand.Rand) {
	if _, hasLoad := loads[b.Delegate]; !hasLoad {
		b.Delegate = ""
	}
	target, delayFactor := b.chooseTarget(nodes, loads)
	source := loads[b.GetLeader(nodes)]
	delayFactor *= 1 + float64(source.PeerCounts[b.Instance])/peersPerDelay
	if b.IsUrgent = source.IsBehind && source.IsBusy(); b.IsUrgent {
		delayFactor = urgentDelayFactor
	}
	switch b.Candidate = ""; {
	case target == "":
		b.imbalanceStart = 0
	case b.imbalanceStart == 0:
		b.imbalanceStart, b.delay = now, minMoveDelay+time.Duration(random.Int64N(int64(maxMoveDelay-minMoveDelay)))
	case now-b.imbalanceStart >= time.Duration(delayFactor*float64(b.delay)):
		b.Candidate = target
	}
}

// GetLeader returns the node that should lead, given the placed nodes with the preferred one first.
func (b *Balancer) GetLeader(nodes []string) string { return cmp.Or(b.Delegate, nodes[0]) }

// ConfirmMove makes Candidate the node that should lead.
func (b *Balancer) ConfirmMove(preferredNode string) {
	if b.Delegate = b.Candidate; b.Delegate == preferredNode {
		b.Delegate = ""
	}
	b.Candidate, b.imbalanceStart = "", 0
}

// chooseTarget returns "" if the instance should stay.
func (b *Balancer) chooseTarget(nodes []string, loads map[string]Load) (target string, delayFactor float64) {
	leader := b.GetLeader(nodes)
	source, hasSource := loads[leader]
	if !hasSource {
		return "", 0
	}
	bestIdleShare := 2*source.IdleShare + minIdleGain
	for _, node := range nodes {
		if load, hasLoad := loads[node]; hasLoad && source.IsBusy() && load.getIdleShareWith(source) > bestIdleShare {
			target, bestIdleShare = node, load.getIdleShareWith(source)
		}
	}
	if target == "" && leader != nodes[0] && loads[nodes[0]].getIdleShareWith(source) >= spareIdleShare {
		return nodes[0], returnDelayFactor
	}
	return target, 1
}
