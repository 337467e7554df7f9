package analysis

import (
	"bufio"
	"bytes"
	"errors"
	"io/fs"
	"math"
	"os"

	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
)

// snapshotMessage is what a leader logs for each snapshot that it starts. Unlike a counter, the log is complete after
// a kill, and an earlier release has it too.
const snapshotMessage = "snapshot is being sent"

// countSnapshots returns the number of snapshots that this host's nodes have started.
func countSnapshots(manifest *instance.Manifest) (snapshotCount int, err error) {
	for _, node := range manifest.ListLocalNodes() {
		file, err := os.Open(manifest.GetPath(node.Name, instance.LogFile))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return 0, err
		}
		lines := bufio.NewScanner(file)
		for lines.Buffer(nil, math.MaxInt); lines.Scan(); {
			snapshotCount += bytes.Count(lines.Bytes(), []byte(snapshotMessage))
		}
		if err := errors.Join(lines.Err(), file.Close()); err != nil {
			return 0, err
		}
	}
	return snapshotCount, nil
}
