package main

import (
	"context"
	"fmt"
	"strings"
	"sync"
)

const (
	bridgeName   = "bridge0"
	subnetFormat = "10.91.0.%d"
)

// network is a bridge between the hosts that drops packets by rules. It never affects the driver's own packets.
type network struct {
	mutex sync.Mutex
	// rules has the nftables rules of each active fault.
	rules      map[int][]string
	faultCount int
}

func createNetwork(ctx context.Context, hosts []*host) (*network, error) {
	commands := [][]string{
		{"ip", "link", "set", "lo", "up"},
		{"ip", "link", "add", bridgeName, "up", "type", "bridge"},
		{"ip", "address", "add", fmt.Sprintf(subnetFormat+"/24", 254), "dev", bridgeName},
		{"nft", "add table bridge faults; add chain bridge faults links { type filter hook forward priority 0; }"},
	}
	for _, h := range hosts {
		commands = append(commands,
			[]string{"ip", "netns", "add", h.Name},
			[]string{"ip", "link", "add", h.Name, "up", "master", bridgeName, "type", "veth", "peer", "name", "eth0", "netns", h.Name},
			[]string{"ip", "-n", h.Name, "address", "add", h.address + "/24", "dev", "eth0"},
			[]string{"ip", "-n", h.Name, "link", "set", "eth0", "up"},
			[]string{"ip", "-n", h.Name, "link", "set", "lo", "up"})
	}
	return &network{rules: map[int][]string{}}, runCommands(ctx, commands...)
}

// dropPackets returns the rules that drop percent of the packets from each of sources to each of destinations.
func dropPackets(sources, destinations []*host, percent int) (rules []string) {
	for _, source := range sources {
		for _, destination := range destinations {
			rule := fmt.Sprintf("ip saddr %s ip daddr %s ", source.address, destination.address)
			if percent < 100 {
				rule += fmt.Sprintf("numgen random mod 100 lt %d ", percent)
			}
			rules = append(rules, rule+"drop")
		}
	}
	return rules
}

// cutLinks returns the rules that drop all packets between the two sides.
func cutLinks(side, otherSide []*host) []string {
	return append(dropPackets(side, otherSide, 100), dropPackets(otherSide, side, 100)...)
}

// runWithRules applies all of rules at one instant, and removes them when run has returned.
func (n *network) runWithRules(ctx context.Context, rules []string, run func() error) error {
	var key int
	if err := n.changeRules(ctx, func() { n.faultCount++; key = n.faultCount; n.rules[key] = rules }); err != nil {
		return err
	}
	if err := run(); err != nil {
		return err
	}
	return n.changeRules(ctx, func() { delete(n.rules, key) })
}

func (n *network) changeRules(ctx context.Context, change func()) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	script := []string{"flush chain bridge faults links"}
	for _, rules := range n.rules {
		for _, rule := range rules {
			script = append(script, "add rule bridge faults links "+rule)
		}
	}
	return runCommands(ctx, []string{"nft", strings.Join(script, "; ")})
}
