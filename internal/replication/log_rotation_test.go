package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestRotationIsDueBySizeAndAge(t *testing.T) {
	const rotationBytes = 1000
	for name, c := range map[string]struct {
		size                              int64
		isOld, isFollowerBehind, expected bool
	}{
		"small and old":                 {size: rotationBytes - 1, isOld: true},
		"old":                           {size: rotationBytes, isOld: true, expected: true},
		"young":                         {size: 8*rotationBytes - 1},
		"young and large":               {size: 8 * rotationBytes, expected: true},
		"large, with a follower behind": {size: 16*rotationBytes - 1, isOld: true, isFollowerBehind: true},
		"at the limit, with one behind": {size: 16 * rotationBytes, isFollowerBehind: true, expected: true},
	} {
		n := &Node{limits: base.ReplicationLimits{RotationBytes: rotationBytes}}
		n.log.isCheckpointed, n.log.files[0].offset, n.log.nextRotationAt = true, c.size, time.Second
		if c.isOld {
			n.clock = n.log.nextRotationAt
		}
		if c.isFollowerBehind {
			n.groups = []*group{{durableState: durableState{HasData: true}, databaseState: databaseState{checkpointIndex: 1}}}
		}
		assert.Equal(t, c.expected, n.isRotationDue(), name)
	}
}
