package replication

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The parts of a large change are ordinary entries for Raft and for the other nodes. Each node stores their data in a
// part file beside its log, and keeps only references in the log and in memory (journal/large-commits.md). The data of
// a reference is, with little-endian numbers:
//
//	the part's flags and isReference | file id (8 bytes) | offset (8) | length (4) | XXH64 of the part (8)
//
// Invariants:
//   - A part is synced before the batch that has its reference, so it is as durable as any other entry.
//   - A file is removed only after a sync of the records that make its references unnecessary.
const (
	referenceBytes = 29
	partFilePrefix = "parts-"
)

type partReference struct {
	fileID, offset uint64
	length         uint32
	checksum       uint64
}

func (r partReference) encode(flags byte) []byte {
	data := append(make([]byte, 0, referenceBytes), flags|isReference)
	data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, r.fileID), r.offset)
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(data, r.length), r.checksum)
}

func parseReference(entry *raftpb.Entry) (reference partReference, isValid bool) {
	data := entry.GetData()
	if len(data) != referenceBytes || !hasFlag(entry, isReference) {
		return reference, false
	}
	return partReference{
		fileID: binary.LittleEndian.Uint64(data[1:]), offset: binary.LittleEndian.Uint64(data[9:]),
		length: min(binary.LittleEndian.Uint32(data[17:]), maxPartBytes), checksum: binary.LittleEndian.Uint64(data[21:]),
	}, true
}

// partFile holds parts of one change. A change has several files if the node has restarted during it.
type partFile struct {
	id uint64
	// group is nil for a file to which the log had no reference at Open.
	group *group
	// Only the entries from firstIndex to lastIndex can refer to the file.
	firstIndex, lastIndex uint64
	// size is 0 for a file of an earlier process, to which nothing is appended.
	size uint64
}

// partWrite is a part that a logBatch has yet to store.
type partWrite struct {
	partReference
	data []byte
}

func (n *Node) getPartFilePath(id uint64) string {
	return filepath.Join(n.options.LogDirectory, fmt.Sprintf("%s%016x", partFilePrefix, id))
}

// storeParts returns entries with a reference in place of each part of a large change. The log's next batch writes those.
func (g *group) storeParts(entries []*raftpb.Entry) []*raftpb.Entry {
	if !slices.ContainsFunc(entries, isLargePart) {
		return entries
	}
	batch, stored := &g.node.log.next, slices.Clone(entries)
	for index, entry := range entries {
		if data := entry.GetData(); isLargePart(entry) && len(data) > referenceBytes && len(data) <= maxPartBytes {
			file := g.choosePartFile(entry)
			reference := partReference{fileID: file.id, offset: file.size, length: uint32(len(data)), checksum: xxhash.Sum64(data)}
			file.size += uint64(len(data))
			g.node.freeBytes -= int64(len(data))
			file.firstIndex, file.lastIndex = min(file.firstIndex, entry.GetIndex()), max(file.lastIndex, entry.GetIndex())
			batch.parts, batch.partBytes = append(batch.parts, partWrite{reference, data}), batch.partBytes+len(data)
			stored[index] = newEntry(getPosition(entry), false, reference.encode(data[0]))
		}
	}
	return stored
}

func (g *group) choosePartFile(entry *raftpb.Entry) *partFile {
	n := g.node
	for _, file := range slices.Backward(n.partFiles) {
		if file.group == g && file.size > 0 && !hasFlag(entry, isFirstPart) {
			return file
		}
	}
	file := &partFile{id: n.drawID(), group: g, firstIndex: entry.GetIndex()}
	n.partFiles = append(n.partFiles, file)
	return file
}

// writeParts makes parts durable, without the mutex. Like writeBatch, it can be repeated after a failure.
func (n *Node) writeParts(parts []partWrite) error {
	var writtenIDs []uint64
	for _, part := range parts {
		if slices.Contains(writtenIDs, part.fileID) {
			continue
		}
		writtenIDs = append(writtenIDs, part.fileID)
		if err := n.writePartFile(part.fileID, parts); err != nil {
			return err
		}
		if part.offset == 0 {
			if err := n.options.Environment.FileSystem.SyncDirectory(n.options.LogDirectory); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *Node) writePartFile(id uint64, parts []partWrite) (err error) {
	file, err := n.options.Environment.FileSystem.CreateFile(n.getPartFilePath(id))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for _, part := range parts {
		if part.fileID == id {
			if _, err := file.WriteAt(part.data, int64(part.offset)); err != nil {
				return err
			}
		}
	}
	return file.Sync()
}

// loadParts replaces the references among entries, which must be synced, with their parts. It does not need the mutex.
// It fails with CodeCorrupt for a part that is damaged, or whose file is gone.
func (n *Node) loadParts(entries []*raftpb.Entry) error {
	for index, entry := range entries {
		reference, isValid := parseReference(entry)
		if !isValid {
			continue
		}
		data, err := n.readPart(reference)
		if base.GetCode(err) == base.CodeCorrupt { // The fault may have been one of reading.
			data, err = n.readPart(reference)
		}
		if err != nil {
			return classifyFileError(err)
		}
		entries[index] = newEntry(getPosition(entry), false, data)
	}
	return nil
}

func (n *Node) readPart(reference partReference) ([]byte, error) {
	path, data := n.getPartFilePath(reference.fileID), make([]byte, reference.length)
	file, err := n.options.Environment.FileSystem.OpenFile(path)
	if err == nil {
		_, err = file.ReadAt(data, int64(reference.offset))
		err = errors.Join(err, file.Close())
	}
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF):
		return nil, err
	case len(data) == 0 || xxhash.Sum64(data) != reference.checksum:
		return nil, base.Errorf(base.CodeCorrupt, "the %d bytes at offset %d of %s are missing or damaged", len(data), reference.offset, path)
	}
	return data, nil
}

func (f *partFile) isReferenced() bool {
	g := f.group
	if g == nil || g.node.groupsByInstance[g.instance] != g {
		return false
	}
	for index := max(f.firstIndex, g.log.base.Index+1); index <= min(f.lastIndex, g.log.getLastIndex()); index++ {
		if reference, isValid := parseReference(g.log.getEntry(index)); isValid && reference.fileID == f.id {
			return true
		}
	}
	return false
}

// tickPartFiles removes the files that no entry refers to. It has the database of an applied change synced, without
// waiting for a rotation, so that its entries can be trimmed.
func (n *Node) tickPartFiles() {
	n.partFiles = slices.DeleteFunc(n.partFiles, func(file *partFile) bool {
		g := file.group
		if file.isReferenced() {
			if g.checkpointIndex < file.lastIndex && file.firstIndex <= g.writtenIndex {
				g.checkpointIndex = g.writtenIndex
			}
			return false
		}
		if g != nil && g.isLogged && n.groupsByInstance[g.instance] == g {
			g.logCommitIndex() // The next Open derives from it which parts are applied or abandoned.
		}
		n.runAfterSync(func() { n.startTask(func() { n.removePartFile(file.id) }) })
		return true
	})
}

func (n *Node) removePartFile(id uint64) {
	n.unlock()
	defer n.mutex.Lock()
	if err := n.options.Environment.FileSystem.Remove(n.getPartFilePath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.options.Logger.Warn("removing a file of the replication log failed; the next start repeats that", "error", err)
	}
}

// findPartFiles follows the loading of the groups. The log's files can still have entries that were trimmed from memory
// before their part file was removed, so it trims those again.
func (n *Node) findPartFiles() error {
	names, err := n.options.Environment.FileSystem.ListDirectory(n.options.LogDirectory)
	filesByID := map[uint64]*partFile{}
	for _, name := range names {
		if digits, isPartFile := strings.CutPrefix(name, partFilePrefix); isPartFile {
			if id, err := strconv.ParseUint(digits, 16, 64); err == nil {
				filesByID[id] = &partFile{id: id}
				n.partFiles = append(n.partFiles, filesByID[id])
			}
		}
	}
	for _, g := range n.groups {
		trimIndex := g.log.base.Index
		for _, entry := range g.log.entries {
			reference, isValid := parseReference(entry)
			switch file := filesByID[reference.fileID]; {
			case !isValid:
			case file == nil && entry.GetIndex() <= g.changeIndex:
				trimIndex = entry.GetIndex()
			case file != nil:
				file.group, file.firstIndex, file.lastIndex = g, cmp.Or(file.firstIndex, entry.GetIndex()), entry.GetIndex()
			}
		}
		g.log.trim(trimIndex)
		g.writtenIndex = trimIndex
	}
	return err
}
