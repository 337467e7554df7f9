package directory

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// GetShard returns the shard of a routing key: its XXH64 hash modulo base.ShardCount. Services
// place their data by it, so it never changes.
func GetShard(key string) int { return int(xxhash.Sum64String(key) % base.ShardCount) }

// Rank returns a copy of candidates in rendezvous hashing order for subject. Adding or removing a
// candidate does not change the relative order of the others.
func Rank(subject string, candidates []string) []string {
	scored := make([]scoredName, len(candidates))
	for index, name := range candidates {
		scored[index] = scoreName(subject, name)
	}
	slices.SortFunc(scored, compareScores)
	ranked := make([]string, len(scored))
	for index := range scored {
		ranked[index] = scored[index].name
	}
	return ranked
}

// AssignShards returns a copy of instances in which each service's shards are split into equal
// ranges, in order of instance name. It replaces any existing Shards.
func AssignShards(instances ...Instance) []Instance {
	assigned := slices.Clone(instances)
	for _, memberIndexes := range groupByService(assigned) {
		slices.SortFunc(memberIndexes, func(a, b int) int { return cmp.Compare(assigned[a].Name, assigned[b].Name) })
		for rank, index := range memberIndexes {
			first := rank * base.ShardCount / len(memberIndexes)
			last := (rank+1)*base.ShardCount/len(memberIndexes) - 1
			assigned[index].Shards = formatShardRange(first, last)
		}
	}
	return assigned
}

// formatShardRange formats the inclusive range from first to last, which may be empty.
func formatShardRange(first, last int) string {
	switch {
	case first > last:
		return ""
	case first == last:
		return strconv.Itoa(first)
	default:
		return fmt.Sprintf("%d-%d", first, last)
	}
}

// ParseShards parses a comma-separated list of shards and inclusive ranges.
func ParseShards(text string) (ShardSet, error) {
	var shards ShardSet
	for element := range strings.SplitSeq(text, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(strings.TrimSpace(firstText))
		last, lastErr := strconv.Atoi(strings.TrimSpace(lastText))
		if firstErr != nil || lastErr != nil || first > last || last >= base.ShardCount {
			return shards, fmt.Errorf(`shards element %+q is not a shard or an ascending range within 0-%d, as in "0-511,700"`,
				element, base.ShardCount-1)
		}
		for shard := first; shard <= last; shard++ {
			if shards.Contains(shard) {
				return shards, fmt.Errorf("shard %d is listed twice", shard)
			}
			shards.Add(shard)
		}
	}
	return shards, nil
}

type scoredName struct {
	score uint64
	name  string
}

func scoreName(subject, name string) scoredName {
	var buffer [128]byte
	return scoredName{xxhash.Sum64(append(append(append(buffer[:0], subject...), 0), name...)), name}
}

func compareScores(a, b scoredName) int {
	if a.score == b.score {
		return cmp.Compare(a.name, b.name)
	}
	return cmp.Compare(b.score, a.score)
}
