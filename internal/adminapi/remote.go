package adminapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

const (
	// maxLocationAge is how long a node's answer says which instances it runs.
	maxLocationAge = 250 * time.Millisecond
	maxDNSAge      = time.Second
	// maxHandoverSearches bounds the searches for an instance that is between two nodes. They are maxLocationAge apart.
	maxHandoverSearches = 5
)

// RemoteOptions configures a Remote.
type RemoteOptions struct {
	// NewTLSConfig returns a configuration that accepts the named node or its service. It is nil for plain HTTP.
	NewTLSConfig func(node, service string) *tls.Config
	LookupHost   func(ctx context.Context, host string) ([]string, error)
	Token        string
	// Timeout bounds each request, including the search for the node that runs its instance.
	Timeout time.Duration
	// RequiresCompleteDirectory refuses each request to an instance of whose service the directory lacks a part, by its node's lock.
	RequiresCompleteDirectory bool
}

// Remote reaches the nodes of a directory, and each instance on the node that runs it now.
type Remote struct {
	options    RemoteOptions
	lifetime   context.Context
	dnsAnswers cache[string, poller[[]string]]
	clients    cache[nodeKey, nodeClient]
}

type nodeKey struct{ name, service, address string }

// nodeClient shares one node's connections and statistics among the requests to its instances.
type nodeClient struct {
	*Client

	once  sync.Once
	stats poller[base.NodeStats]
}

// GetNodeStats implements NodeController.
func (n *nodeClient) GetNodeStats(ctx context.Context) (base.NodeStats, error) {
	return n.stats.getResult(ctx, maxLocationAge, n.Client.GetNodeStats)
}

// NewRemote returns a Remote whose requests and connections end with lifetime.
func NewRemote(lifetime context.Context, options RemoteOptions) *Remote {
	return &Remote{options: options, lifetime: lifetime}
}

func (r *Remote) getClient(key nodeKey) *nodeClient {
	node := r.clients.getValue(key)
	node.once.Do(func() {
		options := ClientOptions{Address: key.address, Token: r.options.Token, Timeout: r.options.Timeout}
		if r.options.NewTLSConfig != nil {
			options.TLS = r.options.NewTLSConfig(key.name, key.service)
		}
		node.Client = NewClient(options)
		context.AfterFunc(r.lifetime, node.Close)
	})
	return node
}

// GetDeployment returns the instances and services of snapshot. It sends no request.
func (r *Remote) GetDeployment(snapshot *directory.Snapshot) (deployment Deployment) {
	var serviceNames []string
	checker := &lockChecker{snapshot: snapshot}
	for _, name := range snapshot.ListNames() {
		instance, _ := snapshot.GetInstance(name)
		client := &Client{options: ClientOptions{Instance: name, Timeout: r.options.Timeout}}
		client.locate = func(ctx context.Context) (*Client, string, error) { return r.locateInstance(ctx, checker, instance) }
		if r.options.RequiresCompleteDirectory {
			client.checkNode = checker.checkCoverage
		}
		deployment.Instances = append(deployment.Instances, Target{
			Name: name, Service: instance.Service, Inspector: client, Controller: client, Directory: snapshot,
			compareLocks: func(ctx context.Context) (lockComparison, error) { return checker.compareWithRunner(ctx, client) },
		})
		serviceNames = append(serviceNames, instance.Service)
	}
	slices.Sort(serviceNames)
	for _, name := range slices.Compact(serviceNames) {
		deployment.Services = append(deployment.Services, Service{name, func(ctx context.Context) ([]Node, error) {
			return r.listNodes(ctx, snapshot, name)
		}})
	}
	return deployment
}

// GetDeploymentAt returns the node at address, with the instances that it runs now.
func (r *Remote) GetDeploymentAt(ctx context.Context, address string) (deployment Deployment, _ error) {
	node := r.getClient(nodeKey{address: address})
	instances, err := sendRequest[[]InstanceStatus](ctx, node.Client, statusRoute, nil)
	if err != nil {
		return deployment, err
	}
	var service string
	for _, instance := range instances {
		service = cmp.Or(instance.Service, instance.Result.Service)
		client := &Client{options: ClientOptions{Instance: instance.Instance, Timeout: r.options.Timeout}}
		var reason string
		if instance.Error != nil && instance.Replica != nil {
			reason = instance.Replica.Problem
		}
		client.locate = func(context.Context) (*Client, string, error) { return node.Client, reason, nil }
		deployment.Instances = append(deployment.Instances, Target{Name: instance.Instance, Service: service, Inspector: client, Controller: client})
	}
	if service == "" {
		var stats base.NodeStats
		stats, err = node.GetNodeStats(ctx)
		service = stats.Service
	}
	deployment.Services = []Service{{service, func(context.Context) ([]Node, error) { return []Node{{Address: address, Controller: node}}, nil }}}
	return deployment, err
}

// ListServiceInstancesAt returns the result of Deployment.ListServiceInstances on the node at address.
func (r *Remote) ListServiceInstancesAt(ctx context.Context, address string) ([]string, error) {
	return sendRequest[[]string](ctx, r.getClient(nodeKey{address: address}).Client, serviceInstancesRoute, nil)
}

func (r *Remote) listNodes(ctx context.Context, snapshot *directory.Snapshot, name string) (nodes []Node, _ error) {
	addNode := func(node, address string) {
		nodes = append(nodes, Node{node, address, r.getClient(nodeKey{node, name, address})})
	}
	for _, listed := range snapshot.ListNodes(name) {
		addNode(listed.Name, listed.AdminAddress)
	}
	service, _ := snapshot.GetService(name)
	if service.DNS == "" {
		return nodes, nil
	}
	if service.AdminPort == 0 {
		return nil, base.Errorf(CodeUnreachable, "the directory has no admin_port for service %s", name)
	}
	host, _, _ := net.SplitHostPort(service.DNS) // The directory has validated it.
	hosts, err := r.dnsAnswers.getValue(host).getResult(ctx, maxDNSAge, func(ctx context.Context) ([]string, error) {
		ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
		defer cancel()
		return r.options.LookupHost(ctx, host)
	})
	if err != nil {
		return nil, base.Errorf(CodeUnreachable, "find the nodes of service %s: %s", name, convertError(err).Message)
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		addNode("", net.JoinHostPort(host, strconv.Itoa(service.AdminPort)))
	}
	return nodes, nil
}

// locateInstance returns the node that runs instance, as soon as one says so. Otherwise it returns the node of the
// instance's name, which answers for a kernel that waits, and says why none runs the instance.
func (r *Remote) locateInstance(ctx context.Context, checker *lockChecker, instance directory.Instance) (_ *Client, reason string, _ error) {
	service, _ := checker.snapshot.GetService(instance.Service)
	var namesake *Client
	if service.Instances == 0 {
		if namesake = r.getClient(nodeKey{instance.Name, instance.Service, instance.AdminAddress}).Client; service.Replicas == 1 {
			return namesake, "", nil
		}
	}
	nodes, err := r.listNodes(ctx, checker.snapshot, instance.Service)
	if err != nil {
		return nil, "", err
	}
	runner, statuses := waitForRunner(ctx, instance, nodes)
	if runner != nil {
		// Its kernel may not have started.
		return runner, GroupReplicas(statuses)[instance.Name][0].Problem, nil
	}
	if reason = ExplainAbsence(instance.Name, statuses); namesake != nil {
		return namesake, reason, nil
	}
	if err := explainUnresponsiveNodes(statuses); err != nil && reason == "" {
		return nil, "", err
	}
	if reason == "" {
		if err := checker.findContradiction(ctx, statuses); err != nil {
			return nil, "", err
		}
	}
	reason = cmp.Or(reason, "No node has a replica of it. Restore its backup, and recover it.")
	return nil, "", base.Errorf(CodeUnreachable, "no node runs the instance. %s", reason)
}

// waitForRunner is findRunner, repeated while the instance is handed over. The nodes answer at different times, so even an instance
// that runs can be missing from all answers.
func waitForRunner(ctx context.Context, instance directory.Instance, nodes []Node) (*Client, []NodeStatus) {
	for searchCount := 1; ; searchCount++ {
		runner, statuses := findRunner(ctx, instance, nodes)
		if runner != nil || searchCount == maxHandoverSearches || !isBeingHandedOver(instance.Name, statuses) {
			return runner, statuses
		}
		select {
		case <-ctx.Done():
			return nil, statuses
		case <-time.After(maxLocationAge):
		}
	}
}

// isBeingHandedOver reports whether the best replica of an instance that runs nowhere has no problem, and a leader that has answered.
func isBeingHandedOver(instance string, statuses []NodeStatus) bool {
	replicas := GroupReplicas(statuses)[instance]
	return len(replicas) > 0 && replicas[0].Problem == "" &&
		slices.ContainsFunc(statuses, func(status NodeStatus) bool { return status.Error == nil && status.Result.Node == replicas[0].Leader })
}

// findRunner returns the first node that says it runs instance, with its answer, or else every node's answer.
func findRunner(ctx context.Context, instance directory.Instance, nodes []Node) (_ *Client, statuses []NodeStatus) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan NodeStatus, len(nodes))
	for _, node := range nodes {
		go func() {
			stats, err := node.Controller.GetNodeStats(ctx)
			answers <- newNodeStatus(instance.Service, node, stats, err)
		}()
	}
	for range nodes {
		status := <-answers
		if slices.ContainsFunc(status.Result.Replicas, func(r base.ReplicaStats) bool {
			return r.Instance == instance.Name && r.Running && r.Leader == status.Result.Node
		}) {
			return status.Controller.(*nodeClient).Client, []NodeStatus{status}
		}
		statuses = append(statuses, status)
	}
	slices.SortFunc(statuses, func(a, b NodeStatus) int { return cmp.Compare(a.Node, b.Node) })
	return nil, statuses
}
