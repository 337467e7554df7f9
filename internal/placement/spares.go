package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// chooseSpares returns SpareCount of the candidates, in their order. They include the best substitute of each placed node. Its second
// best is added if that shares fewer hosts and zones with the other placed nodes than the other spares do.
func (p *placer) chooseSpares(placed, candidates []string) []string {
	if len(candidates) <= SpareCount {
		return candidates
	}
	isChosen := map[string]bool{}
	for index := 0; index < len(placed) && len(isChosen) < SpareCount; index++ {
		isChosen[p.chooseNode(slices.Concat(placed[:index], placed[index+1:]), candidates, math.MaxInt)] = true
	}
	for index := 0; len(isChosen) < SpareCount; index++ {
		isChosen[candidates[index]] = true
	}
	for index := range placed {
		others := slices.Concat(placed[:index], placed[index+1:])
		best := p.chooseNode(others, candidates, math.MaxInt)
		ranking := append(slices.Sorted(maps.Keys(isChosen)), candidates...) // A tie adds no spare.
		isChosen[p.chooseNode(others, slices.DeleteFunc(ranking, func(name string) bool { return name == best }), math.MaxInt)] = true
	}
	return slices.DeleteFunc(candidates, func(name string) bool { return !isChosen[name] })
}

// NewSpareSorter returns a function that sorts spares by how many hosts and zones they share with chosen. Those that are not
// among nodes come last. It is safe for concurrent use.
func NewSpareSorter(nodes []Node) func(spares, chosen []string) {
	p := placer{nodes: make(map[string]Node, len(nodes))}
	for _, node := range nodes {
		p.nodes[node.Name] = node
	}
	return func(spares, chosen []string) {
		getPenalty := func(name string) int {
			if node, isKnown := p.nodes[name]; isKnown {
				return p.computePenalty(node, chosen, math.MaxInt)
			}
			return math.MaxInt
		}
		slices.SortStableFunc(spares, func(a, b string) int { return cmp.Compare(getPenalty(a), getPenalty(b)) })
	}
}
