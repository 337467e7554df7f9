package directory

import (
	"math/bits"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ShardSet is a bit set of shards. Its layout is part of the storage and wire formats.
type ShardSet [base.ShardCount / 8]byte

// Add adds shard.
func (s *ShardSet) Add(shard int) { s[shard/8] |= 1 << (shard % 8) }

// Contains reports whether shard is in s.
func (s *ShardSet) Contains(shard int) bool { return s[shard/8]&(1<<(shard%8)) != 0 }

// IsEmpty reports whether s has no shard.
func (s *ShardSet) IsEmpty() bool { return *s == ShardSet{} }

// Union returns the shards that are in s or in other.
func (s *ShardSet) Union(other ShardSet) ShardSet {
	for index := range s {
		other[index] |= s[index]
	}
	return other
}

// Intersect returns the shards that are in both s and other.
func (s *ShardSet) Intersect(other ShardSet) ShardSet {
	for index := range s {
		other[index] &= s[index]
	}
	return other
}

// Subtract returns the shards of s that are not in other.
func (s *ShardSet) Subtract(other ShardSet) ShardSet {
	for index := range s {
		other[index] = s[index] &^ other[index]
	}
	return other
}

// All yields the shards of s in ascending order.
func (s *ShardSet) All(yield func(shard int) bool) {
	for index, remaining := range s {
		for ; remaining != 0; remaining &= remaining - 1 {
			if !yield(8*index + bits.TrailingZeros8(remaining)) {
				return
			}
		}
	}
}

// String formats s like Instance.Shards.
func (s *ShardSet) String() string {
	var ranges []string
	first := 0
	for shard := range s.All {
		if shard == 0 || !s.Contains(shard-1) {
			first = shard
		}
		if shard == base.ShardCount-1 || !s.Contains(shard+1) {
			ranges = append(ranges, formatShardRange(first, shard))
		}
	}
	return strings.Join(ranges, ",")
}

// GetFingerprint returns a hash of s that is not 0. It is stored, so it never changes.
func (s *ShardSet) GetFingerprint() uint64 { return max(1, xxhash.Sum64(s[:])) }

// findGap formats the first range of shards that is not in s.
func (s *ShardSet) findGap() (gap string, ok bool) {
	first := 0
	for first < base.ShardCount && s.Contains(first) {
		first++
	}
	end := first
	for end < base.ShardCount && !s.Contains(end) {
		end++
	}
	return formatShardRange(first, end-1), first < end
}
