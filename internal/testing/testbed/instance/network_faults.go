package instance

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// faultLayer is a netfault.Layer with the events that it applies now.
type faultLayer struct {
	*netfault.Layer

	events []*scenario.Event
}

// applyEvents makes the events of kinds that are active at offset the only faults. setLinks applies one in one direction.
func (l *faultLayer) applyEvents(
	events []*scenario.Event, kinds []scenario.Kind, offset time.Duration, setLinks func(*scenario.Event, netfault.Direction),
) {
	active := slices.DeleteFunc(slices.Clone(events), func(event *scenario.Event) bool {
		return !slices.Contains(kinds, event.Kind) || !event.IsActive(offset)
	})
	// Healing and applying the same faults again would let a message through a partition.
	if slices.Equal(active, l.events) {
		return
	}
	l.events = active
	l.Heal()
	for _, event := range active {
		for _, direction := range event.ListDirections() {
			setLinks(event, direction)
		}
	}
}

// applyNetworkFaults applies partitions and slow links between nodes, and message faults between instances.
func (n *node) applyNetworkFaults(offset time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.faultOffset = max(n.faultOffset, offset)
	linkKinds := []scenario.Kind{scenario.Partition, scenario.SlowLink}
	n.partitions.applyEvents(n.events, linkKinds, n.faultOffset, func(event *scenario.Event, direction netfault.Direction) {
		if event.Kind == scenario.SlowLink {
			n.partitions.SetRoundTrip(event.RoundTrip)
			return
		}
		for _, peer := range n.manifest.SelectNodes(event.Peers) {
			// The targets of a partition reach each other.
			if slices.Contains(event.Nodes, peer) {
				continue
			}
			n.partitions.SetPartitioned(peer, direction, true)
			// A node from DNS is dialed by its address, and connects with the certificate of its service.
			if address, isFromDNS := n.manifest.ListenAddresses[peer]; isFromDNS {
				planned, _ := n.manifest.GetNode(peer)
				n.partitions.SetPartitioned(address, direction, true)
				n.partitions.SetPartitioned(base.FormatServicePeer(planned.Service), direction, true)
			}
		}
	})
	for _, opened := range n.activations {
		n.applyMessageFaultsLocked(opened)
	}
}

func (n *node) applyMessageFaultsLocked(a *activation) {
	a.messages.applyEvents(n.events, []scenario.Kind{scenario.Network}, n.faultOffset, func(event *scenario.Event, direction netfault.Direction) {
		for _, peer := range n.manifest.SelectInstances(event.Peers) {
			a.messages.SetFaults(peer, direction, event.Messages)
		}
	})
}
