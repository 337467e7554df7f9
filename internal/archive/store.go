package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Store holds the objects of an archive. A name consists of ASCII letters, digits, '.', '_' and '-', in elements that '/' separates.
// Its methods must be safe for concurrent use, and a read must reflect each write that has returned.
type Store interface {
	// Put creates or replaces an object atomically and durably. It must not use data after it has returned.
	Put(ctx context.Context, name string, data []byte) error
	// Get returns an error that matches fs.ErrNotExist for a missing object.
	Get(ctx context.Context, name string) ([]byte, error)
	// List returns the first limit objects, in byte order of their names, that begin with prefix and follow startAfter.
	// prefix ends with '/'. Fewer objects than limit mean that there are no more.
	List(ctx context.Context, prefix, startAfter string, limit int) ([]Object, error)
	// Delete succeeds for a missing object too.
	Delete(ctx context.Context, name string) error
}

// Object describes a stored object.
type Object struct {
	Name string
	Size int64
	// ModifiedAt is by the clock of the Store.
	ModifiedAt time.Time
}

const (
	listPageSize = 1000
	// requestTimeout bounds a request without data, and minTransferBytesPerSecond extends it for an upload.
	requestTimeout            = 15 * time.Second
	minTransferBytesPerSecond = 128 << 10
	downloadTimeout           = 2 * time.Minute
	// sweepTimeout bounds the reading of all directories of an instance.
	sweepTimeout = 10 * time.Minute
)

// client adds the encoding of objects and timeouts to a Store.
type client struct {
	store Store
	// keyFile, unless nil, replaces keys.
	keys      Keys
	keyFile   *KeyFile
	scheduler base.Scheduler
}

func (c *client) getKeys() Keys {
	if c.keyFile != nil {
		return *c.keyFile.keys.Load()
	}
	return c.keys
}

func (c *client) runRequest(ctx context.Context, verb, name string, timeout time.Duration, request func(context.Context) error) error {
	requestCtx, cancel := base.WithTimeout(ctx, c.scheduler, timeout)
	defer cancel()
	switch err := request(requestCtx); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case requestCtx.Err() != nil:
		return fmt.Errorf("%s %s in the archive: no answer within %v", verb, name, timeout.Round(time.Second))
	default:
		return fmt.Errorf("%s %s in the archive: %w", verb, name, err)
	}
}

// putObject returns the size of the stored object.
func (c *client) putObject(ctx context.Context, name string, content []byte) (int, error) {
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	*buffer = sealObject((*buffer)[:0], name, content, c.getKeys())
	timeout := requestTimeout + time.Duration(len(*buffer))*time.Second/minTransferBytesPerSecond
	return len(*buffer), c.runRequest(ctx, "write", name, timeout, func(ctx context.Context) error { return c.store.Put(ctx, name, *buffer) })
}

// buffers holds the memory for the contents and the encodings of objects.
var buffers base.Pool[[]byte]

// fetchObject returns an object for openObject. It fails with CodeCorrupt if that is missing.
func (c *client) fetchObject(ctx context.Context, name string) (data []byte, err error) {
	err = c.runRequest(ctx, "read", name, downloadTimeout, func(ctx context.Context) (err error) {
		data, err = c.store.Get(ctx, name)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newMissingObjectError(name)
	}
	return data, err
}

// getObject returns the content of an object, in buffer if that is large enough.
func (c *client) getObject(ctx context.Context, name string, buffer []byte) ([]byte, error) {
	data, err := c.fetchObject(ctx, name)
	if err != nil {
		return nil, err
	}
	return openObject(buffer, name, data, c.getKeys())
}

func (c *client) deleteObject(ctx context.Context, name string) error {
	return c.runRequest(ctx, "delete", name, requestTimeout, func(ctx context.Context) error { return c.store.Delete(ctx, name) })
}

// deleteLeftovers deletes what the interrupted writes to a directory have left below prefix. A bucket has no such data.
func (c *client) deleteLeftovers(ctx context.Context, prefix string) error {
	directory, isDirectory := c.store.(interruptibleStore)
	if !isDirectory {
		return nil
	}
	return c.runRequest(ctx, "search", prefix, sweepTimeout, func(ctx context.Context) error { return directory.deleteLeftovers(ctx, prefix) })
}

func (c *client) listPage(ctx context.Context, prefix, startAfter string, limit int) (page []Object, err error) {
	err = c.runRequest(ctx, "list", prefix, requestTimeout, func(ctx context.Context) (err error) {
		page, err = c.store.List(ctx, prefix, startAfter, limit)
		for _, object := range page {
			if err == nil && object.Name <= startAfter { // A directory bucket of S3 does that.
				err = fmt.Errorf("the store lists %s after %s, but an archive needs names in byte order", object.Name, startAfter)
			}
			startAfter = object.Name
		}
		return err
	})
	return page, err
}

// listObjects yields the objects below prefix that follow startAfter, or one error.
func (c *client) listObjects(ctx context.Context, prefix, startAfter string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		for {
			page, err := c.listPage(ctx, prefix, startAfter, listPageSize)
			if err != nil {
				yield(Object{}, err)
				return
			}
			for _, object := range page {
				if startAfter = object.Name; !yield(object, nil) {
					return
				}
			}
			if len(page) < listPageSize {
				return
			}
		}
	}
}

// listDirectories returns the elements that follow prefix in the names of objects, and are not their last. It needs a request for each.
func (c *client) listDirectories(ctx context.Context, prefix string) (elements []string, _ error) {
	for startAfter := ""; ; {
		page, err := c.listPage(ctx, prefix, startAfter, 1)
		if err != nil || len(page) == 0 {
			return elements, err
		}
		startAfter = page[0].Name
		if element, _, isDirectory := strings.Cut(strings.TrimPrefix(page[0].Name, prefix), "/"); isDirectory {
			elements, startAfter = append(elements, element), prefix+element+"0" // '0' is the successor of '/'.
		}
	}
}
