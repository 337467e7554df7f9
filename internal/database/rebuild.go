package database

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// Rebuilder writes a backup from the content of Replica.OpenSnapshot and the entries after its position. Finish or Abort must follow.
type Rebuilder struct {
	*pagefile.Builder
	options Options
	files   fileSet
	file    base.File
	// checksum is that of the latest complete entry.
	checksum uint64
	decoder  pagefile.SliceDecoder
	// firstBatch and firstRemainder are what WritePages leaves of the entries of SetFirstEntries.
	firstBatch     pagefile.Batch
	firstRemainder []Entry
}

// CreateRebuilder replaces any database at path. checksum is that of the snapshot's position, and firstPages its start, which
// WritePages must get too.
func CreateRebuilder(path string, environment base.Environment, checksum uint64, firstPages []byte) (*Rebuilder, error) {
	files, err := newFileSet(path, environment)
	if err != nil {
		return nil, err
	}
	r := &Rebuilder{options: Options{Path: path, Environment: environment}, files: files, checksum: checksum}
	if err = r.removeFiles(""); err == nil {
		r.file, err = files.CreateFile(files.path)
	}
	if err != nil {
		return nil, classifyError(err)
	}
	if r.Builder, err = pagefile.NewBuilder(r.file, firstPages); err != nil {
		return nil, errors.Join(err, r.Abort())
	}
	return r, nil
}

// SetFirstEntries takes the first entries after a snapshot of snapshotBytes, of which WritePages then applies most. ApplyFirstEntries must
// follow the last WritePages.
func (r *Rebuilder) SetFirstEntries(entries []Entry, snapshotBytes int64) (err error) {
	r.firstBatch = pagefile.Batch{Checksum: r.checksum}
	if r.firstRemainder, err = addWholeEntries(&r.firstBatch, entries); err == nil {
		r.SetFirstBatch(&r.firstBatch, snapshotBytes)
	}
	return classifyError(err)
}

// ApplyFirstEntries writes the rest of the entries of SetFirstEntries.
func (r *Rebuilder) ApplyFirstEntries() error {
	if !r.firstBatch.IsEmpty() {
		if err := r.Apply(&r.firstBatch); err != nil {
			return classifyError(err)
		}
		r.checksum = r.firstBatch.Checksum
	}
	entries := r.firstRemainder
	r.firstBatch, r.firstRemainder = pagefile.Batch{}, nil
	return r.ApplyEntries(entries)
}

// addWholeEntries returns the entries from the first slice of a large commit on.
func addWholeEntries(batch *pagefile.Batch, entries []Entry) (_ []Entry, err error) {
	for ; err == nil && len(entries) > 0 && entries[0].Span == pagefile.WholeChanges; entries = entries[1:] {
		err = batch.Add(entries[0].Changes)
	}
	return entries, err
}

// ApplyEntries writes the entries that follow those of the previous call. It fails with CodeCorrupt unless each continues the
// checksum of the one before.
func (r *Rebuilder) ApplyEntries(entries []Entry) error {
	for len(entries) > 0 {
		batch := pagefile.Batch{Checksum: r.checksum}
		var err error
		if first := entries[0]; first.Span != pagefile.WholeChanges {
			entries, err = entries[1:], r.decoder.AddSlice(&batch, first.Changes, first.Span)
		} else {
			entries, err = addWholeEntries(&batch, entries)
		}
		if err == nil && !batch.IsEmpty() {
			err = r.Apply(&batch)
		}
		if err != nil {
			return classifyError(err)
		}
		r.checksum = batch.Checksum
	}
	return nil
}

// GetChecksum returns the checksum of the database after the applied entries.
func (r *Rebuilder) GetChecksum() uint64 { return r.checksum }

// Finish verifies the database, runs edit in a transaction on it, and leaves it as one synced file.
func (r *Rebuilder) Finish(edit func(Querier) error) error {
	err := errors.Join(r.Builder.Finish(r.checksum), r.file.Close())
	if r.file = nil; err != nil {
		return classifyError(err)
	}
	db, err := Open(r.options)
	if err != nil {
		return err
	}
	if err = db.beginWrite(); err == nil {
		err = edit(db)
	}
	if err == nil {
		err = db.Commit()
	}
	if err := errors.Join(err, db.Close()); err != nil {
		return err
	}
	if err := r.files.useFile("", pagefile.SelectRollbackMode); err != nil { // No connection holds a lock on the file.
		return classifyError(err)
	}
	return classifyError(r.removeFiles())
}

// Abort removes the database. It can follow a Finish that has failed.
func (r *Rebuilder) Abort() (err error) {
	if r.file != nil {
		err = r.file.Close()
	}
	return classifyError(errors.Join(err, r.removeFiles("")))
}

// removeFiles removes the files beside the database, and those with furtherSuffixes.
func (r *Rebuilder) removeFiles(furtherSuffixes ...string) error {
	return r.files.removeFiles(append([]string{walSuffix, walLinkSuffix, indexSuffix, checksumSuffix, lockSuffix}, furtherSuffixes...)...)
}
