package mux

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRotationIsSlowerWithManyLinks(t *testing.T) {
	for linkCount, expectedProbeCount := range map[int]int{0: 0, 1: 100, wideLinkCount: 100, wideLinkCount + 1: 20, 1000: 20} {
		probeCount := 0
		for tick := range 100 {
			if isRotationDue(tick, linkCount, false) {
				probeCount++
			}
		}
		assert.Equal(t, expectedProbeCount, probeCount, "linkCount %d", linkCount)
	}
}
