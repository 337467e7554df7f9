package database

import (
	"io"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// sliceApplication is the state of a replica between the slices of a large commit. The commit is in the log, so the
// replica writes each slice in place: after a crash, the log is replayed over them.
type sliceApplication struct {
	decoder pagefile.SliceDecoder
	// lock excludes readers until the last slice.
	lock         io.Closer
	invalidPages pagefile.InvalidPages
}

func (r *Replica) applySlice(entry Entry) error {
	if entry.Span.IsFirst() {
		if err := r.beginSlices(); err != nil {
			return err
		}
	}
	if r.slices == nil || entry.Index <= r.position.Index {
		return base.Errorf(base.CodeInvalidArgument, "the slice of entry %d does not follow index %d and a first slice", entry.Index, r.position.Index)
	}
	err := r.writeSlice(entry)
	if err != nil || entry.Span.IsLast() {
		r.endSlices()
	}
	return err
}

func (r *Replica) beginSlices() error {
	r.endSlices()
	if err := r.prepareWrite(); err != nil {
		return err
	}
	lock, err := r.excludeReaders()
	if err != nil {
		return err
	}
	// The commit's index is not known yet, but it is the next one that the position reaches.
	r.slices = &sliceApplication{lock: lock, invalidPages: r.beginWrite(r.position.Index + 1)}
	return nil
}

func (r *Replica) writeSlice(entry Entry) error {
	batch, state := pagefile.Batch{Checksum: r.position.Checksum}, r.slices
	if err := state.decoder.AddSlice(&batch, entry.Changes, entry.Span); err != nil || batch.IsEmpty() {
		return err
	}
	if r.foreignChecksum != 0 && r.foreignChecksum != state.decoder.GetFinalChecksum() {
		return r.newForeignWriteError()
	}
	if err := r.writeBatch(&batch, state.invalidPages); err != nil {
		return err
	}
	if entry.Span.IsLast() {
		return r.advancePosition(Position{Index: entry.Index, Checksum: batch.Checksum})
	}
	return r.syncFile() // One sync after the last slice would delay those of the log.
}

func (r *Replica) endSlices() {
	if r.slices != nil {
		_ = r.slices.lock.Close() // The file is empty.
		r.slices = nil
	}
}
