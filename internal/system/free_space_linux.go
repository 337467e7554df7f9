package system

import (
	"os"
	"regexp"
	"sync"
	"syscall"
)

// getBlockBytes returns the unit of the block counts. Bsize is only the preferred size of a write, which is 1 MiB on virtiofs.
func getBlockBytes(status *syscall.Statfs_t) uint64 { return uint64(status.Frsize) }

// isRootMapped is false in a user namespace whose user 0 is another user of the host, and so may not use the reserved blocks.
var isRootMapped = sync.OnceValue(func() bool {
	userMap, err := os.ReadFile("/proc/self/uid_map")
	return err != nil || mapsRootToRoot(userMap) // A kernel without user namespaces lacks the file.
})

var rootMappingPattern = regexp.MustCompile(`(?m)^ *0 +0 `)

// mapsRootToRoot takes lines with the first id inside the namespace, the first id outside it, and the number of ids.
func mapsRootToRoot(userMap []byte) bool { return rootMappingPattern.Match(userMap) }
