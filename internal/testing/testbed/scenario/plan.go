package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// Instance is one database of a plan, with its share of the load.
type Instance struct {
	Name, Service string
	// Shares holds the instance's fraction of each load.
	Shares []float64
	// HostIndex is that of the node with the instance's name, or 0 if there is none.
	HostIndex int
}

// Node is one process of a plan.
type Node struct {
	Name, Service string
	// HostIndex and Zone are zero until PlaceNodes is called.
	HostIndex int
	Zone      string `json:",omitempty"`
}

// Plan is a scenario with every choice of topology and faults drawn from a seed.
type Plan struct {
	Scenario

	Seed      uint64
	Instances []Instance
	// Nodes includes those that a fault adds.
	Nodes []Node
	// Callees holds, for each load, the services that each calling service uses.
	Callees []map[string][]workload.Target
	// Events are sorted by Start.
	Events []Event
	// Capacity is measured before a run with an Overload.
	Capacity Capacity
}

// NewPlan expands scenario.
func NewPlan(scenario *Scenario, seed uint64) (*Plan, error) {
	plan := &Plan{Scenario: *scenario, Seed: seed, Instances: scenario.listInstances(), Nodes: scenario.listInitialNodes()}
	random := rand.New(rand.NewPCG(seed, 0))
	for _, load := range scenario.Loads {
		plan.drawShares(&load, random)
		plan.Callees = append(plan.Callees, scenario.chooseCallees(&load))
	}
	return plan, plan.drawEvents(random)
}

func (s *Scenario) listInstances() (instances []Instance) {
	for _, service := range s.Services {
		for index := range service.Instances {
			instances = append(instances, Instance{Name: service.GetInstanceName(index), Service: service.Name})
		}
	}
	return instances
}

func (s *Scenario) listInitialNodes() (nodes []Node) {
	for _, service := range s.Services {
		for index := range service.CountInitialNodes() {
			nodes = append(nodes, Node{Name: service.getNodeName(index), Service: service.Name})
		}
	}
	return nodes
}

// matchesSelector reports whether selector is empty, or has name or service.
func matchesSelector(selector []string, name, service string) bool {
	return len(selector) == 0 || slices.Contains(selector, name) || slices.Contains(selector, service)
}

// Matches reports whether selector is empty, or names the instance or its service.
func (i Instance) Matches(selector []string) bool {
	return matchesSelector(selector, i.Name, i.Service)
}

// Matches reports whether selector is empty, or names the node or its service.
func (n Node) Matches(selector []string) bool { return matchesSelector(selector, n.Name, n.Service) }

// SelectNodes returns the names of the nodes that match selector.
func (p *Plan) SelectNodes(selector []string) []string { return selectNodes(p.Nodes, selector) }

func selectNodes(nodes []Node, selector []string) (names []string) {
	for _, node := range nodes {
		if node.Matches(selector) {
			names = append(names, node.Name)
		}
	}
	return names
}

// SelectInstances returns the names of the instances that match selector.
func (p *Plan) SelectInstances(selector []string) (names []string) {
	for _, instance := range p.Instances {
		if instance.Matches(selector) {
			names = append(names, instance.Name)
		}
	}
	return names
}

// GetNode returns the node called name.
func (p *Plan) GetNode(name string) (Node, bool) {
	index := slices.IndexFunc(p.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return Node{}, false
	}
	return p.Nodes[index], true
}

// IsCallee reports whether any load calls service.
func (p *Plan) IsCallee(service string) bool {
	for _, callees := range p.Callees {
		for _, targets := range callees {
			if slices.ContainsFunc(targets, func(target workload.Target) bool { return target.Service == service }) {
				return true
			}
		}
	}
	return false
}

func (s *Scenario) selectServices(selector []string) []Service {
	return slices.DeleteFunc(slices.Clone(s.Services), func(service Service) bool {
		return !matchesSelector(selector, service.Name, service.Name)
	})
}

func (p *Plan) drawShares(load *Load, random *rand.Rand) {
	weights, total := make([]float64, len(p.Instances)), 0.0
	for index, instance := range p.Instances {
		if instance.Matches(load.From) {
			weights[index] = math.Exp(load.CallerSkew * random.NormFloat64())
			total += weights[index]
		}
	}
	for index, weight := range weights {
		p.Instances[index].Shares = append(p.Instances[index].Shares, weight/total)
	}
}

// chooseCallees gives each calling service the dependencies that have the fewest callers per instance so
// far, as if every service had been sized for its load. A service calls itself only if To names it, or if
// there is no other.
func (s *Scenario) chooseCallees(load *Load) map[string][]workload.Target {
	callees := make(map[string][]workload.Target)
	callersPerInstance := make(map[string]float64)
	for _, caller := range s.selectServices(load.From) {
		candidates := s.selectServices(load.To)
		if len(load.To) == 0 && len(candidates) > 1 {
			candidates = slices.DeleteFunc(candidates, func(service Service) bool { return service == caller })
		}
		slices.SortStableFunc(candidates, func(a, b Service) int {
			return cmp.Compare(callersPerInstance[a.Name], callersPerInstance[b.Name])
		})
		if load.Dependencies > 0 {
			candidates = candidates[:min(load.Dependencies, len(candidates))]
		}
		instanceCount := 0
		for _, callee := range candidates {
			instanceCount += callee.Instances
		}
		for _, callee := range candidates {
			callersPerInstance[callee.Name] += float64(caller.Instances) / float64(instanceCount)
			target := workload.Target{Service: callee.Name, Weight: float64(callee.Instances), Keyed: callee.Keyed}
			callees[caller.Name] = append(callees[caller.Name], target)
		}
	}
	return callees
}
