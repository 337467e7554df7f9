package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Each node has its own network namespace, and the driver's namespace routes between them. So a partition drops packets silently,
// and clients, operators and the provider still reach the node.
const (
	driverIP     = "10.91.0.1"
	peerPort     = "7000"
	adminPort    = "7100"
	clientPort   = "8000"
	providerPort = "9000"
)

func runShell(script string) {
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		panic(fmt.Errorf("%s: %w: %s", script, err, output))
	}
}

// setUpNetwork must run in new network and mount namespaces.
func setUpNetwork() {
	runShell(`mount -t tmpfs tmpfs /run; ip link set lo up; ip address add ` + driverIP + ` dev lo`)
	requireNoError(os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
}

func addNamespace(name string, index int) (ip string) {
	runShell(fmt.Sprintf(`ip netns add %[1]s
		ip link add name %[1]s type veth peer name eth0 netns %[1]s
		ip address add 10.91.%[2]d.1/24 dev %[1]s; ip link set %[1]s up
		ip -n %[1]s address add 10.91.%[2]d.2/24 dev eth0; ip -n %[1]s link set eth0 up; ip -n %[1]s link set lo up
		ip -n %[1]s route add default via 10.91.%[2]d.1`, name, index))
	return fmt.Sprintf("10.91.%d.2", index)
}

// dropPackets drops the packets from n to peers until heal is called. With isSymmetric, it also drops those in the other direction.
func dropPackets(n *node, peers []*node, isSymmetric bool) (heal func()) {
	var addresses []string
	for _, peer := range peers {
		addresses = append(addresses, peer.ip)
	}
	set := "{" + strings.Join(addresses, ",") + "}"
	rules := fmt.Sprintf("ip saddr %s ip daddr %s drop;", n.ip, set)
	if isSymmetric {
		rules += fmt.Sprintf("ip daddr %s ip saddr %s drop;", n.ip, set)
	}
	runShell(fmt.Sprintf(`nft 'table ip %s { chain partition { type filter hook forward priority 0; %s }; }'`, n.Name, rules))
	return func() { runShell("nft delete table ip " + n.Name) }
}
