package supervisor

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// maxBitFlipDraws bounds the search for a byte in use. A log is allocated ahead, and mostly zero at first.
const maxBitFlipDraws = 1000

// injectDiskFault deletes, rolls back or damages the files of a node, which has to repair them by itself.
func (m *member) injectDiskFault(ctx context.Context, event *scenario.Event) error {
	snapshotDirectory := m.manifest.Layout.InstanceFile(m.name, "snapshot")
	if err := m.superviseUntil(ctx, max(event.Start-event.SnapshotAge, 0)); err != nil {
		return err
	}
	if event.Kind == scenario.Rollback {
		// The snapshot gets its full age even if earlier events have delayed it.
		if err := errors.Join(m.copyDisk(snapshotDirectory), m.superviseUntil(ctx, time.Since(m.StartAt)+event.SnapshotAge)); err != nil {
			return err
		}
	}
	if event.Kind == scenario.BitFlip && event.Start == event.End {
		return m.flipBit(event)
	}
	if event.Kind == scenario.RemoveNode {
		if err := m.shutDownForRemoval(ctx); err != nil {
			return err
		}
	}
	m.killProcess()
	err := m.changeDisk(event.Kind != scenario.RemoveNode, func() error {
		switch event.Kind {
		case scenario.BitFlip:
			return m.flipBit(event)
		case scenario.Rollback:
			return m.restoreDisk(snapshotDirectory)
		default:
			return m.destroyHost()
		}
	})
	if err != nil || event.IsPermanent() {
		m.runLocked(func() { m.isAbsent = true })
		return err
	}
	return m.launchAfter(ctx, event)
}

func (m *member) destroyHost() error {
	return errors.Join(m.deleteDisk(), m.processes.ClearMemory(m.name))
}

func (m *member) deleteDisk() error {
	paths, err := m.manifest.Layout.ListDiskFiles(m.name)
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// listStoredFiles returns the regular files of the node's disk, relative to its subdirectory.
func (m *member) listStoredFiles() (names []string, err error) {
	roots, err := m.manifest.Layout.ListDiskFiles(m.name)
	for _, root := range roots {
		names = append(names, listRegularFiles(filepath.Dir(root), filepath.Base(root))...)
	}
	return names, err
}

// listRegularFiles returns the files below root in directory, and leaves out those that vanish meanwhile.
func listRegularFiles(directory, root string) (names []string) {
	_ = fs.WalkDir(os.DirFS(directory), root, func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// copyDisk writes the state that a crash at this moment would leave to directory, as a volume snapshot does.
func (m *member) copyDisk(directory string) error {
	copyFiles := func() error {
		names, err := m.listStoredFiles()
		for _, name := range names {
			// A process that was launched meanwhile can delete a file.
			if copyErr := copyFile(m.manifest.Layout.InstanceFile(m.name, name), filepath.Join(directory, name)); !errors.Is(copyErr, fs.ErrNotExist) {
				err = errors.Join(err, copyErr)
			}
		}
		return err
	}
	m.mutex.Lock()
	running := m.process
	m.mutex.Unlock()
	if running == nil {
		return copyFiles()
	}
	return running.RunWhileStopped(copyFiles)
}

// restoreDisk moves the files of directory back. Those that still exist keep their identity, as on a volume that is
// rolled back.
func (m *member) restoreDisk(directory string) error {
	kept := listRegularFiles(directory, ".")
	current, err := m.listStoredFiles()
	for _, name := range current {
		if !slices.Contains(kept, name) {
			err = errors.Join(err, os.Remove(m.manifest.Layout.InstanceFile(m.name, name)))
		}
	}
	for _, name := range kept {
		err = errors.Join(err, copyFile(filepath.Join(directory, name), m.manifest.Layout.InstanceFile(m.name, name)))
	}
	return errors.Join(err, os.RemoveAll(directory))
}

// copyFile keeps the identity of a destination that exists.
func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(destinationPath), 0o700); err != nil {
		return err
	}
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}

// flipBit inverts one bit of a byte that is not zero, in a random database, WAL or log of the node.
func (m *member) flipBit(event *scenario.Event) error {
	names, err := m.listStoredFiles()
	// SQLite's WAL index is shared memory, not stored data.
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "-shm") })
	random := rand.New(rand.NewPCG(m.Plan.Seed, checker.HashWords(uint64(event.Start), uint64(slices.Index(event.Nodes, m.name)))))
	for _, index := range random.Perm(len(names)) {
		offset, isFlipped, err := flipBitInFile(m.manifest.Layout.InstanceFile(m.name, names[index]), random)
		if isFlipped {
			m.isDamaged = true
			m.printLine("flipped a bit at offset %d of %s on %s", offset, names[index], m.name)
			return err
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
			return err
		}
	}
	if err == nil {
		m.printLine("%s holds no data in which to flip a bit", m.name)
	}
	return err
}

func flipBitInFile(path string, random *rand.Rand) (offset int64, isFlipped bool, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return 0, false, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Seek(0, io.SeekEnd)
	value := make([]byte, 1)
	for drawCount := 0; drawCount < maxBitFlipDraws && err == nil && size > 0; drawCount++ {
		offset = random.Int64N(size)
		if _, err = file.ReadAt(value, offset); err == nil && value[0] != 0 {
			_, err = file.WriteAt([]byte{value[0] ^ 1<<random.IntN(8)}, offset)
			return offset, true, err
		}
	}
	return 0, false, err
}
