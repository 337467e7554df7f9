package replication

import (
	"errors"
	"io"
	"time"
)

const (
	// streamWindow is the number of pieces that may be sent and not yet written.
	streamWindow = 32
	// snapshotSyncBytes is how much of a snapshot may be unsynced. A large sync would delay those of the log.
	snapshotSyncBytes = 16 << 20
)

// stream is a snapshot that a leader sends.
//
// It needs neither a read transaction nor the log of its whole duration. Each piece has the entries up to the
// database's current version, and then the next pages, of that version or a later one. The receiver replays the
// entries over the pages that it has. Changes are absolute values, so each byte is right after its last write.
type stream struct {
	id                      uint64
	sentCount, writtenCount uint64
	// sentIndex is the latest entry that the sent pieces reflect. The leader retains the later ones.
	sentIndex uint64
	// preferredIndex is the entry from which a snapshot lets the receiver keep its log.
	preferredIndex uint64
	offset         int64
	isSent         bool
	// progressAt and nextPieceAt are on Node.clock.
	progressAt, nextPieceAt time.Duration
}

func (g *group) findWaitingStream() *follower {
	if g.leadership == nil || g.node.snapshotBudget <= 0 {
		return nil
	}
	for _, f := range g.leadership.followers {
		if s := f.stream; s != nil && !s.isSent && s.sentCount-s.writtenCount < streamWindow && g.node.clock >= s.nextPieceAt {
			return f
		}
	}
	return nil
}

// sendSnapshotPiece is a step of the database task.
func (g *group) sendSnapshotPiece() error {
	n, f, database := g.node, g.findWaitingStream(), g.database
	s := f.stream
	var version Version
	var size int64
	var pages []byte
	if err := g.runUnlocked(func() error {
		var content *io.SectionReader
		var err error
		if version, content, err = database.OpenSnapshot(); err != nil {
			return err
		}
		size = content.Size()
		pages = make([]byte, min(max(size-s.offset, 0), int64(n.limits.ChunkBytes)))
		count, err := content.ReadAt(pages, s.offset)
		if pages = pages[:count]; errors.Is(err, io.EOF) {
			return nil // The database has shrunk meanwhile.
		}
		return err
	}); err != nil || f.stream != s {
		return err
	}
	switch {
	case s.sentCount == 0 && version.Index < max(g.log.base.Index, s.preferredIndex):
		database.RequestCheckpoint()
		s.nextPieceAt, s.progressAt, s.preferredIndex = n.clock+1, n.clock, 0
		return nil
	case s.sentCount == 0:
		s.sentIndex = version.Index
	case s.sentIndex < g.log.base.Index:
		f.abortStream()
		return nil
	}
	piece := &snapshotPiece{Term: g.Term, StreamID: s.id, Number: s.sentCount}
	piece.Entries = g.log.copyEntries(s.sentIndex, max(s.sentIndex, version.Index), n.limits.ChunkBytes)
	s.sentIndex += uint64(len(piece.Entries))
	piece.Base = g.log.getPosition(s.sentIndex)
	if s.sentIndex == version.Index {
		piece.Pages, s.offset = pages, s.offset+int64(len(pages))
		if s.isSent = s.offset >= size; s.isSent {
			target := pickLatest(g.recoveryTarget, g.log.getPosition(g.commitIndex))
			piece.End = &snapshotEnd{Checksum: version.Checksum, Size: uint64(size), RecoveryTarget: target, Configuration: g.Configuration}
		}
	}
	if s.sentCount == s.writtenCount {
		s.progressAt = n.clock
	}
	s.sentCount++
	n.snapshotBudget -= len(piece.Pages)
	n.counters.SnapshotBytesSent += uint64(len(piece.Pages))
	g.send(f.peer, &message{Kind: kindSnapshotPiece, Piece: piece})
	return nil
}

// installation is a snapshot that a follower receives. Its present database stays intact until the last piece.
type installation struct {
	streamID                    uint64
	receivedCount, writtenCount uint64
	// pieces wait for the database task, which removes each when it is written.
	pieces        []*snapshotPiece
	assembler     changeAssembler
	unsyncedBytes int
	hasFailed     bool
	receivedAt    time.Duration
}

func (i *installation) hasPiece() bool { return i != nil && len(i.pieces) > 0 }

func (i *installation) isActive(streamID uint64) bool {
	return i != nil && i.streamID == streamID && !i.hasFailed
}

func (g *group) handleSnapshotPiece(p *peer, piece *snapshotPiece) {
	if piece.Term != g.Term || g.leader != p {
		return
	}
	i := g.installation
	if i == nil || i.streamID != piece.StreamID {
		i = &installation{streamID: piece.StreamID}
		g.installation = i
	}
	switch {
	case i.hasFailed || piece.Number < i.receivedCount:
	case piece.Number > i.receivedCount || len(i.pieces) > streamWindow:
		g.failInstallation(i)
	default:
		i.receivedCount, i.receivedAt, i.pieces = i.receivedCount+1, g.node.clock, append(i.pieces, piece)
	}
	g.wakeDatabaseTask()
}

func (g *group) failInstallation(i *installation) {
	i.hasFailed, i.pieces = true, nil
	g.sendReport()
}

// abortSnapshot is a step of the database task.
func (g *group) abortSnapshot() error {
	writer := g.snapshotWriter
	g.snapshotWriter = nil
	return g.runUnlocked(writer.Abort)
}

// writeSnapshotPiece is a step of the database task.
func (g *group) writeSnapshotPiece() error {
	i, writer := g.installation, g.snapshotWriter
	piece := i.pieces[0]
	err := g.runUnlocked(func() (err error) {
		if writer == nil {
			if writer, err = g.node.options.Storage.CreateSnapshot(g.instance); err != nil {
				return err
			}
		}
		return i.writePiece(writer, piece)
	})
	g.snapshotWriter, g.writtenStreamID = writer, i.streamID
	if err == nil && piece.End != nil && g.installation.isActive(i.streamID) {
		err = g.installSnapshot(piece)
	}
	switch {
	case err != nil:
		if !errors.Is(err, errInterrupted) {
			g.logWarning("writing a snapshot failed", "error", err)
		}
		g.failInstallation(i)
	case !i.hasFailed:
		i.pieces[0] = nil
		i.pieces, i.writtenCount, i.receivedAt = i.pieces[1:], i.writtenCount+1, g.node.clock
		g.sendReport()
	}
	return nil
}

func (i *installation) writePiece(writer SnapshotWriter, piece *snapshotPiece) error {
	changes, err := i.assembler.addEntries(piece.Entries)
	if len(changes) > 0 {
		err = writer.Apply(changes)
	}
	if err != nil {
		return err
	}
	if _, err := writer.Write(piece.Pages); err != nil {
		return err
	}
	if i.unsyncedBytes += len(piece.Pages); i.unsyncedBytes < snapshotSyncBytes {
		return nil
	}
	i.unsyncedBytes = 0
	return writer.Sync()
}

// canInstall reports whether the replica needs a snapshot at the given entry.
func (g *group) canInstall(at position) bool {
	return g.raft != nil && g.leadership == nil && (!g.HasData || at.Index > g.commitIndex)
}

func (g *group) installSnapshot(piece *snapshotPiece) error {
	if !g.canInstall(piece.Base) {
		return errInterrupted
	}
	if g.writer != nil {
		g.abandonWriter(errReplaced)
		return errInterrupted
	}
	writer, previous, end := g.snapshotWriter, g.database, piece.End
	version := Version{Index: piece.Base.Index, Checksum: end.Checksum}
	// From here on the replica accepts no entries, and a restart does not trust its files.
	g.snapshotWriter, g.database, g.HasData, g.Durable, g.isUsable = nil, nil, false, Version{}, false
	g.dataVersion++
	g.logState()
	var database Database
	err := g.runUnlocked(func() (err error) {
		if previous != nil {
			_ = previous.Close() // Its files are being replaced.
		}
		database, err = writer.Install(version, int64(end.Size))
		return err
	})
	if g.database, g.mustClose = database, true; err != nil {
		return err
	}
	if !g.canInstall(piece.Base) {
		return errInterrupted
	}
	if end.Configuration.Index > g.Configuration.Index {
		g.Configuration = end.Configuration
	}
	g.node.counters.SnapshotsInstalled++
	g.logEvent("snapshot is installed", "index", version.Index, "bytes", end.Size)
	g.installDatabase(database, piece.Base, version, end.RecoveryTarget)
	return nil
}
