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

// reopenVacuumedFile lets a VACUUM of the closed replica count as another program's changes, and returns the restored label. The label
// is zero for any other file, and for one that exceeds maxForeignBytes.
func (r *Replica) reopenVacuumedFile() (label pagefile.Label, _ error) {
	record := r.files.readCloseRecord()
	header, headerErr := pagefile.ReadHeader(r.file)
	size, sizeErr := r.file.Size()
	walBytes, walErr := r.files.getFileSize(walSuffix)
	journalBytes, journalErr := r.files.getFileSize(journalSuffix)
	err := errors.Join(headerErr, sizeErr, walErr, journalErr)
	if err != nil || !record.IsVacuumedTo(&header) || size > maxForeignBytes || max(walBytes, journalBytes) > 0 {
		return label, err
	}
	err = errors.Join(record.RestoreLabel(r.file.File), r.file.Close())
	if r.file = nil; err != nil {
		return label, err
	}
	return r.openFile()
}
