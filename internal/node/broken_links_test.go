package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDelayOfBrokenLinkFollowsCongestionAndLinkCount(t *testing.T) {
	for _, test := range []struct {
		timeoutFactor, reporterCount, failedCount, linkCount int
		expected                                             time.Duration
	}{
		{1, 5, 1, 100, 0},
		{1, 1, 1, 300, 5 * time.Second},
		{1, 1, 1, 3000, 10 * time.Second},
		{10, 1, 1, 10, 27 * time.Second},
		{10, 4, 1, 10, 108 * time.Second},
		{10, 1, 9, 10, 3 * time.Second},
	} {
		link := failedLink{timeoutFactor: test.timeoutFactor, reporterCount: test.reporterCount}
		assert.Equal(t, test.expected, link.computeDelay(test.failedCount, test.linkCount), "%+v", test)
	}
}
