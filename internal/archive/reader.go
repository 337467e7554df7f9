package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
)

const (
	// partSlotCount bounds the parts that a Reader holds in memory, and with that its memory: each takes twice Limits.PartBytes.
	partSlotCount = 8
	// requestCount is the number of small objects that a Reader requests at once.
	requestCount = 16
)

// ReaderOptions configures OpenReader.
type ReaderOptions struct {
	Store   Store
	Keys    Keys
	Service string
	// ServiceID is the id in the service's lock. If it is empty, the archive must have only one.
	ServiceID string
	// Environment supplies the files and the scheduler. A zero field selects the operating system's.
	Environment base.Environment
}

// Reader reads the archive of one service, and never changes it. Its methods are safe for concurrent use.
type Reader struct {
	options       ReaderOptions
	client        *client
	servicePrefix string
	partSlots     *semaphore
	// firstSegmentsSlot is held for the memory of maxFirstBytes. Nothing waits for it.
	firstSegmentsSlot *sync.Mutex
	// marks were read before any other object, so the archive must have what they name. They are sorted by the time of their writing.
	marks []nodeMarks
	// markErr says why a mark is unreadable, such as a wrong key, or is nil.
	markErr error
}

// OpenReader fails with CodeWrongDatabase if the archive lacks the service, or has it only with another id.
func OpenReader(ctx context.Context, options ReaderOptions) (*Reader, error) {
	if options.Environment.Scheduler == nil {
		options.Environment.Scheduler = system.NewScheduler()
	}
	scheduler := options.Environment.Scheduler
	r := &Reader{
		options: options, client: &client{store: options.Store, keys: options.Keys, scheduler: scheduler},
		partSlots: &semaphore{scheduler: scheduler, freeCount: partSlotCount}, firstSegmentsSlot: new(sync.Mutex),
	}
	if err := base.ValidateName("service", options.Service); err != nil {
		return nil, err
	}
	ids, err := r.client.listDirectories(ctx, options.Service+"/")
	switch {
	case err != nil:
		return nil, err
	case len(ids) == 0:
		return nil, base.Errorf(base.CodeWrongDatabase, "the archive has nothing of service %s; check its location", options.Service)
	case options.ServiceID == "" && len(ids) > 1:
		return nil, base.Errorf(base.CodeWrongDatabase, "the archive has service %s with the ids %s; pass --directory, whose lock selects one, or --id",
			options.Service, strings.Join(ids, ", "))
	case options.ServiceID != "" && !slices.Contains(ids, options.ServiceID):
		return nil, base.Errorf(base.CodeWrongDatabase, "the archive belongs to another deployment: it has service %s with id %s, not with id %s",
			options.Service, strings.Join(ids, ", "), options.ServiceID)
	}
	r.options.ServiceID = cmp.Or(options.ServiceID, ids[0])
	r.servicePrefix = formatServicePrefix(options.Service, r.options.ServiceID)
	return r.Refresh(ctx)
}

// Refresh returns a Reader with the present marks, which shares the memory bound of r.
func (r *Reader) Refresh(ctx context.Context) (*Reader, error) {
	var objects []Object
	for object, err := range r.client.listObjects(ctx, r.servicePrefix+marksDirectory, "") {
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	refreshed := *r
	refreshed.marks = make([]nodeMarks, len(objects))
	markErrs := make([]error, len(objects))
	if err := RunForEach(ctx, r.client.scheduler, len(objects), requestCount, func(ctx context.Context, index int) error {
		err := r.client.getContent(ctx, objects[index].Name, &refreshed.marks[index])
		if IsUnreadable(err) { // No state depends on a mark, and any other object reports a wrong key.
			refreshed.marks[index], markErrs[index], err = nodeMarks{}, err, nil
		}
		refreshed.marks[index].modifiedAt = objects[index].ModifiedAt
		return err
	}); err != nil {
		return nil, err
	}
	refreshed.markErr = cmp.Or(markErrs...)
	slices.SortStableFunc(refreshed.marks, func(a, b nodeMarks) int { return cmp.Compare(a.writtenAt, b.writtenAt) })
	return &refreshed, nil
}

// GetService returns ReaderOptions.Service.
func (r *Reader) GetService() string { return r.options.Service }

// GetServiceID returns the id of the archived service.
func (r *Reader) GetServiceID() string { return r.options.ServiceID }

// ListInstances returns the instances that the service had last, whether or not the archive has them. Without a readable mark, as in
// the first seconds of an archive, it fails: the instances that have objects may not be all.
func (r *Reader) ListInstances() ([]string, error) {
	if count := len(r.marks); count > 0 && len(r.marks[count-1].instances) > 0 {
		for _, instance := range r.marks[count-1].instances { // The names become those of files.
			if err := base.ValidateName("instance", instance); err != nil {
				return nil, base.Errorf(base.CodeCorrupt, "the archive is damaged: a mark lists an invalid name: %w", err)
			}
		}
		return r.marks[count-1].instances, nil
	}
	cause := cmp.Or(r.markErr, error(base.Errorf(base.CodeCorrupt, "no node has stored a mark")))
	return nil, fmt.Errorf("the archive does not list the instances of service %s, so pass --directory or --instance: %w", r.options.Service, cause)
}

// findMark returns the last mark of instance in the order of histories, indexes and times, among those that match. It may be zero.
func (r *Reader) findMark(instance string, matches func(mark) bool) (latest mark) {
	for _, node := range r.marks {
		for _, m := range node.marks {
			if m.instance == instance && matches(m) &&
				cmp.Or(m.history.compare(latest.history), cmp.Compare(m.index, latest.index), cmp.Compare(m.time, latest.time)) > 0 {
				latest = m
			}
		}
	}
	return latest
}

// GetLatestMarkTime returns when a node last ran instance and found its archive complete, or the zero time.
func (r *Reader) GetLatestMarkTime(instance string) time.Time {
	return r.findMark(instance, func(mark) bool { return true }).time.Time()
}

// FormatTime returns the text of a time in messages, which --at accepts.
func FormatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }

func formatWallTime(t base.WallTime) string { return FormatTime(t.Time()) }
