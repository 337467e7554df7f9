package membership

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Retirement is an operator's decision that the database of an instance is lost, and that an empty one succeeds it.
type Retirement struct {
	// Generation is that of the successor.
	Generation uint16 `json:"generation"`
	// Incarnations are those by which peers know the lost database.
	Incarnations []base.Incarnation `json:"incarnations,omitempty"`
	// Pauses are those with which the successor's database is created.
	Pauses []base.Pause `json:"pauses,omitempty"`
}

// AwaitsSuccessor reports whether instance is retired, and no database of the successor's generation has run.
func (r Record) AwaitsSuccessor(instance string) bool {
	return r.Retirements[instance].Generation > r.Generations[instance]
}

func (r Record) hasEqualGenerations(other Record) bool {
	isEqual := func(a, b Retirement) bool { return compareRetirements(a, b) == 0 }
	return maps.Equal(r.Generations, other.Generations) && maps.EqualFunc(r.Retirements, other.Retirements, isEqual)
}

func compareRetirements(a, b Retirement) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), slices.Compare(a.Incarnations, b.Incarnations),
		slices.CompareFunc(a.Pauses, b.Pauses, comparePauses))
}

func comparePauses(a, b base.Pause) int {
	return cmp.Or(cmp.Compare(a.Method, b.Method), cmp.Compare(a.Reason, b.Reason), cmp.Compare(a.Operator, b.Operator), a.PausedAt.Compare(b.PausedAt))
}

// mergeMaps returns a map with the greater value of each key. It modifies neither argument.
func mergeMaps[V any](first, second map[string]V, compare func(a, b V) int) map[string]V {
	if len(second) == 0 {
		return first
	}
	merged := maps.Clone(second)
	for key, value := range first {
		if other, isFound := merged[key]; !isFound || compare(value, other) > 0 {
			merged[key] = value
		}
	}
	return merged
}
