package archive

import (
	"context"
)

// maxFileOperations bounds the goroutines, and so the threads, that wait for a volume that does not respond.
const maxFileOperations = 128

// interruptibleStore returns when its context ends, although no operation on a file can be cancelled. An abandoned write can still take
// effect, like a request to a bucket.
type interruptibleStore struct {
	directory directoryStore
	slots     chan struct{}
}

func runInterruptibly[T any](ctx context.Context, s interruptibleStore, operation func() (T, error)) (zero T, _ error) {
	if err := ctx.Err(); err != nil {
		return zero, err
	}
	select {
	case s.slots <- struct{}{}:
	case <-ctx.Done():
		return zero, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = operation()
		<-s.slots
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

func (s interruptibleStore) runWithoutResult(ctx context.Context, operation func() error) error {
	_, err := runInterruptibly(ctx, s, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// Put implements Store.
func (s interruptibleStore) Put(ctx context.Context, name string, data []byte) error {
	buffer := buffers.Get()
	*buffer = append((*buffer)[:0], data...)
	return s.runWithoutResult(ctx, func() error {
		defer buffers.Put(buffer)
		return s.directory.Put(ctx, name, *buffer)
	})
}

// Get implements Store.
func (s interruptibleStore) Get(ctx context.Context, name string) ([]byte, error) {
	return runInterruptibly(ctx, s, func() ([]byte, error) { return s.directory.Get(ctx, name) })
}

// List implements Store.
func (s interruptibleStore) List(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error) {
	return runInterruptibly(ctx, s, func() ([]Object, error) { return s.directory.List(ctx, prefix, startAfter, limit) })
}

// Delete implements Store.
func (s interruptibleStore) Delete(ctx context.Context, name string) error {
	return s.runWithoutResult(ctx, func() error { return s.directory.Delete(ctx, name) })
}

func (s interruptibleStore) deleteLeftovers(ctx context.Context, prefix string) error {
	return s.runWithoutResult(ctx, func() error { return s.directory.deleteLeftovers(ctx, prefix) })
}
