package replication

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestProblemOfDatabaseAdvisesFreeSpaceOnlyForFullDisk(t *testing.T) {
	for failure, expected := range map[error]string{
		syscall.ENOSPC: "Free space",
		base.Errorf(base.CodeDiskFull, "no space"):  "Free space",
		base.Errorf(base.CodeCorrupt, "is damaged"): "restore a backup",
		syscall.EIO: "Check the node's disk",
	} {
		g := &group{node: new(Node)}
		g.databaseErr = failure
		assert.Contains(t, g.describeProblem(new(Status)), expected)
	}
}
