package callkerneltest

import "github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"

// Node is a simulated machine of a [Service], whose process is restarted whenever it exits.
type Node struct {
	service *Service
	machine *cluster.Instance
}

// RunClient runs client in the node's process, like the handler of an HTTP request, and returns its error. If the process
// stops or its disk is full, client runs again, so it must be idempotent, as Method.Submit is.
//
// ErrMoved and ErrCommitUnknown from a kernel of the node are returned like any other error, because the application must
// handle them. RunClient fails the test if client takes more than 30 virtual days.
func (n *Node) RunClient(client NodeFunc) error {
	n.service.sim.t.Helper()
	return n.service.runClient(n.machine.Name, []*Node{n}, client)
}

// Crash kills the node's process, as SIGKILL does, so that other nodes take its instances over. It restarts within two
// virtual seconds, unless a seeded fault delays that.
func (n *Node) Crash() {
	n.machine.Tracef("Node.Crash")
	n.machine.Kill()
	n.service.sim.exitIfKilled()
}

// LoseDisk is [Instance.LoseDisk] for a node. Its service must have three or more nodes, and more than one replica.
func (n *Node) LoseDisk() {
	service, s := n.service, n.service.sim
	s.t.Helper()
	if !s.isStarted || len(service.nodes) < 3 || service.settings.Replicas == 1 {
		s.t.Fatalf("LoseDisk on %s needs a started simulation and a replicated service of 3 nodes, but %s has %d nodes and Replicas %d",
			n.machine.Name, service.settings.Name, len(service.nodes), service.settings.Replicas)
	}
	s.loseDisk(n.machine, service.checkReady)
}
