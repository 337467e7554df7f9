package engine

import (
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// GetBuild returns a number that changes with the executable, or 0 if that cannot be read. A step that was
// saved under the same number cannot have been renamed by a deploy. The first call reads the file. Except on Linux, it has
// to come before a deploy can replace that.
func GetBuild(environment *base.Environment) uint64 {
	if environment.Build != 0 {
		return environment.Build
	}
	return getExecutableChecksum()
}

func openExecutable() (*os.File, error) {
	if runtime.GOOS == "linux" {
		return os.Open("/proc/self/exe") // This is the running file, even after another has taken its path.
	}
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

var getExecutableChecksum = sync.OnceValue(func() uint64 {
	file, err := openExecutable()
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
