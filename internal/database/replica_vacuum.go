package database

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// closeRecordSuffix names the saved pagefile.CloseRecord. A replica works without it, so no error of that file fails an operation.
const closeRecordSuffix = "-closed"

func (r *Replica) saveCloseRecord() {
	record, err := r.file.ReadCloseRecord()
	if err != nil {
		return
	}
	if file, err := r.files.CreateFile(r.files.path + closeRecordSuffix); err == nil {
		_, _ = file.WriteAt(record[:], 0) // An incomplete record has no valid label.
		_ = file.Close()
	}
}

func (f fileSet) readCloseRecord() (record pagefile.CloseRecord) {
	_ = f.useFile(closeRecordSuffix, func(file base.File) error { // An incomplete record has no valid label.
		_, err := file.ReadAt(record[:], 0)
		return err
	})
	return record
}

// IsVacuumedReplica reports whether header, which is that of the file at path, shows a VACUUM since the file was closed as a replica.
func IsVacuumedReplica(path string, environment base.Environment, header *pagefile.Header) bool {
	files, err := newFileSet(path, environment)
	if err != nil {
		return false
	}
	record := files.readCloseRecord()
	return record.IsVacuumedTo(header)
}

// RelabelVacuumedReplica lets OpenReplica take a VACUUM of the closed replica for another program's changes. It leaves any other file
// as it is, and one that exceeds maxForeignBytes. It ignores options.Durable.
func RelabelVacuumedReplica(options ReplicaOptions) error {
	files, err := newFileSet(options.Path, options.Environment)
	if err != nil {
		return err
	}
	lock, err := files.lock()
	if err != nil {
		return err
	}
	record := files.readCloseRecord()
	// The replica is not open, so closing this descriptor drops no lock.
	err = files.useFile("", func(file base.File) error {
		header, headerErr := pagefile.ReadHeader(file)
		size, sizeErr := file.Size()
		walBytes, walErr := files.getFileSize(walSuffix)
		journalBytes, journalErr := files.getFileSize(journalSuffix)
		err := errors.Join(headerErr, sizeErr, walErr, journalErr)
		if err != nil || !record.IsVacuumedTo(&header) || size > maxForeignBytes || max(walBytes, journalBytes) > 0 {
			return err
		}
		return record.RestoreLabel(file)
	})
	return classifyError(errors.Join(err, lock.Close()))
}
