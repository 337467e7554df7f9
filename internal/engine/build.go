package engine

import (
	"hash/crc32"
	"io"
	"os"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// GetBuild returns a number that changes with the executable, or 0 if that cannot be read. A step that was
// saved under the same number cannot have been renamed by a deploy. The first call reads the file, so it has
// to come before a deploy can replace that.
func GetBuild(environment *base.Environment) uint64 {
	if environment.Build != 0 {
		return environment.Build
	}
	return getExecutableChecksum()
}

var getExecutableChecksum = sync.OnceValue(func() uint64 {
	path, err := os.Executable()
	if err != nil {
		return 0
	}
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	checksum := crc32.NewIEEE()
	size, err := io.Copy(checksum, file)
	if err != nil {
		return 0
	}
	return uint64(size)<<32 | uint64(checksum.Sum32())
})
