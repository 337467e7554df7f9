package groups

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/binenc"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const (
	sequenceBytes   = 8
	maxContentBytes = 16 << 10
	// maxWALLength is the number of a leader's commits after which they reach its file.
	maxWALLength = 8
)

// delta is a change of a database, whose content begins with the number of its commits.
type delta struct {
	Before, After, Size uint64
	Writes              []write
}

type write struct {
	Offset uint64
	Data   []byte
}

func codeDelta(c *binenc.Coder, d *delta) {
	binenc.Fixed64(c, &d.Before)
	binenc.Fixed64(c, &d.After)
	binenc.Uint(c, &d.Size)
	binenc.Slice(c, &d.Writes, func(c *binenc.Coder, w *write) {
		binenc.Uint(c, &w.Offset)
		c.Bytes(&w.Data)
	})
}

func decodeDelta(data []byte) (d delta) {
	decoder := binenc.NewDecoder(data)
	codeDelta(&decoder, &d)
	return d
}

func getSequence(content []byte) uint64 {
	if len(content) < sequenceBytes {
		return 0
	}
	return binary.LittleEndian.Uint64(content)
}

// drawChange returns a random change of content, and its result.
func drawChange(random *rand.Rand, content []byte) (change, result []byte) {
	size := len(content)
	if size == 0 || random.IntN(8) == 0 {
		size = world.DrawLogUniform(random, 2*sequenceBytes, maxContentBytes)
	}
	result = make([]byte, size)
	copy(result, content)
	d := delta{Before: xxhash.Sum64(content), Size: uint64(size)}
	overwrite := func(start, end int) {
		for index := start; index < end; index++ {
			result[index] = byte(random.Uint32())
		}
		d.Writes = append(d.Writes, write{uint64(start), result[start:end]})
	}
	overwrite(min(len(content), size), size)
	start := random.IntN(size)
	overwrite(start, min(size, start+world.DrawLogUniform(random, 1, 512)))
	overwrite(0, 2*sequenceBytes)
	binary.LittleEndian.PutUint64(result, getSequence(content)+1)
	d.After = xxhash.Sum64(result)
	encoder := binenc.NewEncoder(nil)
	codeDelta(&encoder, &d)
	return encoder.Buffer(), result
}

func readFile(file base.File) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(file, 0, size))
}

// replayDelta writes the bytes of d that lie before limit.
func replayDelta(file base.File, d delta, limit uint64) error {
	for _, w := range d.Writes {
		if w.Offset < limit {
			if _, err := file.WriteAt(w.Data[:min(uint64(len(w.Data)), limit-w.Offset)], int64(w.Offset)); err != nil {
				return err
			}
		}
	}
	return nil
}

// storage implements replication.Storage with plain files, which a power loss tears.
type storage struct {
	process    *process
	fileSystem base.FileSystem
}

func (s storage) Open(instance string, durable replication.Version) (replication.Database, error) {
	open := s.fileSystem.OpenFile
	if durable == (replication.Version{}) {
		open = s.fileSystem.CreateFile
	}
	file, err := open(instance)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, base.Errorf(base.CodeCorrupt, "%w", err)
	}
	if err != nil {
		return nil, err
	}
	content, err := readFile(file)
	if err != nil {
		return nil, err
	}
	if durable == (replication.Version{}) {
		durable.Checksum = xxhash.Sum64(content)
	}
	return s.newDatabase(instance, file, durable), s.fileSystem.SyncDirectory(".")
}

func (s storage) newDatabase(instance string, file base.File, version replication.Version) *database {
	d := &database{process: s.process, instance: instance, file: file, version: version, fileVersion: version, isRecovering: true}
	d.syncedIndex = version.Index
	s.process.databases[instance] = d
	return d
}

func (s storage) CreateSnapshot(instance string) (replication.SnapshotWriter, error) {
	file, err := s.fileSystem.CreateFile(instance + "-snapshot")
	if err != nil {
		return nil, err
	}
	return &snapshotWriter{storage: s, instance: instance, File: file}, file.Truncate(0)
}

func (s storage) hasDatabase(instance string) bool {
	_, err := s.fileSystem.OpenFile(instance)
	return !errors.Is(err, fs.ErrNotExist)
}

func (s storage) Remove(instance string) error {
	if err := s.fileSystem.Remove(instance); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// database implements replication.Database.
type database struct {
	process  *process
	instance string
	file     base.File
	// wal has the commits from fileVersion to version. A crash loses them.
	wal                  []replication.Change
	version, fileVersion replication.Version
	// syncedIndex is the entry up to which the file is durable, and syncedAt is when it last changed.
	syncedIndex uint64
	syncedAt    time.Duration
	// isTorn is set after a failed Apply.
	isRecovering, isTorn, isHeld bool
	// hasReadFault makes verifications fail until the database is opened again.
	hasReadFault  bool
	pendingGrowth int64
	isInUse       bool
	slices        sliceJoiner
	// waitingBackup is nil unless a backup waits for MarkCurrent.
	waitingBackup *waitingBackup
}

// sliceJoiner collects the slices of a large change.
type sliceJoiner struct {
	data      []byte
	isStarted bool
}

// joinSlices returns changes as whole ones, or nil while further slices follow.
func (j *sliceJoiner) joinSlices(p *process, changes []replication.Change) []replication.Change {
	for index, change := range changes {
		// A real database writes each slice at once, so only the same change may follow an incomplete one.
		if length := min(len(j.data), len(change.Changes)); index == 0 && j.isStarted && change.Span.IsFirst() &&
			!bytes.Equal(j.data[:length], change.Changes[:length]) {
			p.failf("change %d follows slices of another change, which was never committed", change.Index)
		}
		if change.Span == pagefile.WholeChanges {
			continue
		}
		if len(changes) > 1 || !change.Span.IsFirst() && !j.isStarted {
			p.failf("the slice of change %d is not alone, or lacks its predecessors", change.Index)
		}
		if change.Span.IsFirst() {
			j.data = nil
		}
		if j.data, j.isStarted = append(j.data, change.Changes...), !change.Span.IsLast(); j.isStarted {
			return nil
		}
		return []replication.Change{{Index: change.Index, Changes: j.data}}
	}
	j.isStarted = false
	return changes
}

func (d *database) GetPosition() replication.Version { return d.version }

func (d *database) GetFileIndex() uint64 { return d.fileVersion.Index }

func (d *database) GetPendingGrowth() int64 { return d.pendingGrowth }

func (d *database) IsInUse() bool { return d.isInUse }

func (d *database) Apply(changes []replication.Change) error {
	d.checkNotHeld()
	if d.process.host.hasApplyFault {
		return base.Errorf(base.CodeDiskFull, "%w", syscall.ENOSPC)
	}
	if err := d.checkpoint(); err != nil {
		return err
	}
	version := d.version
	if changes = d.slices.joinSlices(d.process, changes); changes == nil {
		return nil
	}
	for _, change := range changes {
		if change.Index <= version.Index {
			d.process.failf("%s: change %d is applied after change %d", d.instance, change.Index, version.Index)
		}
		if version.Index = change.Index; len(change.Changes) == 0 {
			continue
		}
		decoded := decodeDelta(change.Changes)
		if decoded.Before != version.Checksum {
			d.process.failf("%s: change %d does not follow the previous one", d.instance, change.Index)
		}
		d.process.recordWrite(d.instance, decoded.After)
		if err := d.writeDelta(decoded); err != nil {
			d.isTorn = true
			return err
		}
		version.Checksum = decoded.After
	}
	d.version, d.fileVersion, d.isTorn = version, version, false
	return nil
}

func (d *database) writeDelta(decoded delta) error {
	err := replayDelta(d.file, decoded, decoded.Size)
	if errors.Is(err, syscall.ENOSPC) {
		return base.Errorf(base.CodeDiskFull, "%w", err)
	}
	return errors.Join(err, d.file.Truncate(int64(decoded.Size)))
}

func (d *database) checkNotHeld() {
	if d.isHeld {
		d.process.failf("%s: the node uses the database while a Writer is held", d.instance)
	}
}

// commit is the write of a Writer's holder.
func (d *database) commit(change replication.Change) {
	d.wal, d.version = append(d.wal, change), replication.Version{Index: change.Index, Checksum: decodeDelta(change.Changes).After}
	if len(d.wal) >= maxWALLength {
		d.RequestCheckpoint()
	}
}

func (d *database) checkpoint() error {
	for _, change := range d.wal {
		if err := d.writeDelta(decodeDelta(change.Changes)); err != nil {
			return err
		}
	}
	d.wal, d.fileVersion = nil, d.version
	return nil
}

func (d *database) RequestCheckpoint() { _ = d.checkpoint() } // The next call repeats a failed one.

// readContent returns the current content, or base.CodeCorrupt.
func (d *database) readContent() ([]byte, error) {
	if err := d.checkpoint(); err != nil {
		return nil, err
	}
	if d.process.failingReadCount > 0 {
		d.process.failingReadCount--
		return nil, &fs.PathError{Op: "read", Path: d.instance, Err: syscall.EIO}
	}
	content, err := readFile(d.file)
	if err == nil && xxhash.Sum64(content) != d.version.Checksum {
		if !d.process.host.run.hasDamage && d.process.IsAlive() {
			d.process.failf("%s: the database differs from its checksum at change %d", d.instance, d.version.Index)
		}
		err = base.Errorf(base.CodeCorrupt, "the database differs from its checksum")
	}
	return content, err
}

func (d *database) FinishRecovery() error {
	d.checkNotHeld()
	_, err := d.readContent()
	d.isRecovering = err != nil
	return err
}

func (d *database) Sync() (replication.Version, error) {
	version := d.fileVersion
	err := d.file.Sync()
	if err == nil && version.Index != d.syncedIndex {
		d.syncedIndex, d.syncedAt = version.Index, d.process.host.run.Elapsed()
	}
	return version, err
}

// OpenSnapshot lets later changes reach the file before the caller reads it.
func (d *database) OpenSnapshot() (replication.Version, *io.SectionReader, error) {
	version, w := d.fileVersion, d.process.host.run.World
	size, err := d.file.Size()
	w.Sleep(d.process.host.disk.SyncLatency.Draw(w.Random()))
	return version, io.NewSectionReader(d.file, 0, size), err
}

// MarkCurrent takes the time of a file lock, which a backup sometimes holds.
func (d *database) MarkCurrent() bool {
	r := d.process.host.run
	r.Sleep(world.DrawLogUniform(r.Random(), 10*time.Microsecond, 5*time.Millisecond))
	r.counters["current_marks"]++
	if r.Random().IntN(10) == 0 {
		return false
	}
	d.advanceBackup()
	return true
}

func (d *database) VerifyNext(int) (bool, error) {
	if d.hasReadFault {
		return false, base.Errorf(base.CodeCorrupt, "a read has returned a flipped bit")
	}
	if d.isRecovering || d.isTorn {
		return false, nil
	}
	_, err := d.readContent()
	return true, err
}

func (d *database) Close() error {
	d.checkNotHeld()
	delete(d.process.databases, d.instance)
	return nil
}

// snapshotWriter implements replication.SnapshotWriter.
type snapshotWriter struct {
	base.File
	storage  storage
	instance string
	size     uint64
	slices   sliceJoiner
}

func (w *snapshotWriter) Write(data []byte) (int, error) {
	if h := w.storage.process.host; h.hasSnapshotFault || h.hasSpaceForOneCopy && w.storage.hasDatabase(w.instance) {
		return 0, base.Errorf(base.CodeDiskFull, "no space for the snapshot")
	}
	count, err := w.WriteAt(data, int64(w.size))
	w.size += uint64(count)
	return count, err
}

func (w *snapshotWriter) Apply(changes []replication.Change) (err error) {
	for _, change := range w.slices.joinSlices(w.storage.process, changes) {
		if change.Span != changes[0].Span {
			w.storage.process.host.run.counters["large_changes_in_snapshots"]++
		}
		err = errors.Join(err, replayDelta(w.File, decodeDelta(change.Changes), w.size))
	}
	return err
}

func (w *snapshotWriter) Install(version replication.Version, size int64) (replication.Database, error) {
	fileSystem := w.storage.fileSystem
	if err := errors.Join(w.Truncate(size), w.Sync()); err != nil {
		return nil, err
	}
	if err := errors.Join(fileSystem.Rename(w.instance+"-snapshot", w.instance), fileSystem.SyncDirectory(".")); err != nil {
		return nil, err
	}
	return w.storage.newDatabase(w.instance, w.File, version), nil
}

func (w *snapshotWriter) Abort() error { return w.storage.fileSystem.Remove(w.instance + "-snapshot") }
