package node

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestExecutableOfAnotherArchitectureIsNoOtherBuild(t *testing.T) {
	assert.False(t, (&report{Build: 1, Architecture: runtime.GOARCH}).isOtherBuild(1))
	assert.True(t, (&report{Build: 2, Architecture: runtime.GOARCH}).isOtherBuild(1))
	assert.False(t, (&report{Build: 2, Architecture: "other"}).isOtherBuild(1))
	assert.True(t, (&report{}).isOtherBuild(1), "an older release reports neither field")
}
