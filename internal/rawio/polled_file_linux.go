package rawio

import (
	"errors"
	"os"
	"syscall"
	"time"
)

// GetPolledConn returns the connection whose Read waits for file in the runtime's network poller. It fails if the poller has
// not accepted the file's descriptor, which only SetDeadline reports.
func GetPolledConn(file *os.File) (syscall.RawConn, error) {
	raw, err := file.SyscallConn()
	return raw, errors.Join(err, file.SetDeadline(time.Time{}))
}
