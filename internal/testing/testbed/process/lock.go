package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
)

const lockPollInterval = 10 * time.Millisecond

// AcquireLock waits for an exclusive lock on the file at path, and must precede Start. Every child inherits
// the lock, so after a kill of the parent the next group gets it only when the last child has exited too.
func (g *Group) AcquireLock(ctx context.Context, path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for {
		switch err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
		case err == nil:
			g.lockFile = file
			return nil
		case !errors.Is(err, syscall.EWOULDBLOCK):
			return errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
		case ctx.Err() != nil:
			return errors.Join(fmt.Errorf("another process still holds the lock on %s: %w", path, ctx.Err()), file.Close())
		}
		Sleep(ctx, lockPollInterval)
	}
}
