package sim

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/archive"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// storeFault is a way in which the simulated store fails. The zero value is none.
type storeFault string

const (
	// storeDown refuses every request, and storeHung answers none.
	storeDown storeFault = "down"
	storeHung storeFault = "hung"
	// storeFull refuses writes.
	storeFull storeFault = "full"
	// storeSlow takes seconds for each request.
	storeSlow storeFault = "slow"
	// storeAmbiguous fails half of the requests, and applies such a write much later.
	storeAmbiguous storeFault = "ambiguous"
)

var errStoreFault = errors.New("the simulated store has failed")

type storedObject struct {
	data       []byte
	modifiedAt time.Time
	// writer is nil unless a node has stored the object.
	writer *cluster.Process
}

// objectStore is the bucket that all nodes share. As an archive.Store, it answers at once and never fails.
type objectStore struct {
	simulation *simulation
	objects    map[string]storedObject
	latency    time.Duration
	fault      storeFault
	// observeMarks follows each write of a node's marks.
	observeMarks func(writer *cluster.Process)
}

func (s *objectStore) Put(_ context.Context, name string, data []byte) error {
	s.objects[name] = storedObject{data: bytes.Clone(data), modifiedAt: s.simulation.getTrueTime()}
	return nil
}

func (s *objectStore) Get(_ context.Context, name string) ([]byte, error) {
	object, isFound := s.objects[name]
	if !isFound {
		return nil, fs.ErrNotExist
	}
	return bytes.Clone(object.data), nil
}

func (s *objectStore) List(_ context.Context, prefix, startAfter string, limit int) (objects []archive.Object, _ error) {
	for name, object := range s.objects {
		if strings.HasPrefix(name, prefix) && name > startAfter {
			objects = append(objects, archive.Object{Name: name, Size: int64(len(object.data)), ModifiedAt: object.modifiedAt})
		}
	}
	slices.SortFunc(objects, func(a, b archive.Object) int { return strings.Compare(a.Name, b.Name) })
	return objects[:min(limit, len(objects))], nil
}

func (s *objectStore) Delete(_ context.Context, name string) error {
	delete(s.objects, name)
	return nil
}

// takeSnapshot returns a copy that no node changes.
func (s *objectStore) takeSnapshot() *objectStore {
	return &objectStore{simulation: s.simulation, objects: maps.Clone(s.objects)}
}

// remoteStore is the objectStore as one process reaches it.
type remoteStore struct {
	store   *objectStore
	process *cluster.Process
}

// sendRequest calls apply when the request arrives, which a write does even if its process has been paused or killed meanwhile.
func (r remoteStore) sendRequest(ctx context.Context, isWrite bool, apply func()) error {
	s := r.store.simulation
	if !r.process.IsAlive() {
		return errStoreFault
	}
	delay, fault := s.drawOffset(r.store.latency)+1, r.store.fault
	isFailed := fault == storeDown || fault == storeFull && isWrite || fault == storeAmbiguous && s.Random().IntN(2) == 0
	switch {
	case fault == storeHung:
		delay, isFailed = time.Hour, true
	case fault == storeSlow:
		delay += s.drawOffset(3 * time.Second)
	case fault == storeAmbiguous && isFailed && isWrite:
		s.Counters["archive_late_write"]++
		s.Controller().AfterFunc(world.DrawLogUniform(s.Random(), time.Millisecond, 20*time.Second), apply)
	}
	if !isFailed {
		s.Controller().AfterFunc(delay, apply)
	}
	if err := s.SleepContext(ctx, 2*delay); err != nil || !isFailed {
		return err
	}
	return errStoreFault
}

func (r remoteStore) Put(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data)
	return r.sendRequest(ctx, true, func() {
		r.store.simulation.Tracef(world.TopicLog, r.process.Name(), "the archive stores %s", name)
		r.store.objects[name] = storedObject{data, r.store.simulation.getTrueTime(), r.process}
		if strings.Contains(name, "/nodes/") {
			r.store.observeMarks(r.process)
		}
	})
}

func (r remoteStore) Get(ctx context.Context, name string) ([]byte, error) {
	var data []byte
	var getErr error
	if err := r.sendRequest(ctx, false, func() { data, getErr = r.store.Get(ctx, name) }); err != nil {
		return nil, err
	}
	return data, getErr
}

func (r remoteStore) List(ctx context.Context, prefix, startAfter string, limit int) ([]archive.Object, error) {
	var objects []archive.Object
	err := r.sendRequest(ctx, false, func() { objects, _ = r.store.List(ctx, prefix, startAfter, limit) })
	return objects, err
}

func (r remoteStore) Delete(ctx context.Context, name string) error {
	return r.sendRequest(ctx, false, func() {
		r.store.simulation.Counters["archive_object_pruned"]++
		r.store.simulation.Tracef(world.TopicLog, r.process.Name(), "the archive deletes %s", name)
		_ = r.store.Delete(ctx, name)
	})
}
