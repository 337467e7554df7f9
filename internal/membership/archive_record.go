package membership

import (
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ArchiveRecordFileName is that of the file in the replica directory that names an object which the node has stored in its archive.
const ArchiveRecordFileName = "archive-record"

type storedArchiveRecord struct {
	header
	ObjectName string `json:"object_name"`
}

// LoadArchiveRecord returns the argument of the latest SaveArchiveRecord. Its errors are those of Load.
func LoadArchiveRecord(files base.FileSystem, replicaDirectory string) (objectName string, _ error) {
	var stored storedArchiveRecord
	err := loadFile(files, filepath.Join(replicaDirectory, ArchiveRecordFileName), &stored)
	return stored.ObjectName, err
}

// SaveArchiveRecord is Save for the name of that object.
func SaveArchiveRecord(files base.FileSystem, replicaDirectory, objectName string) error {
	return saveFile(files, replicaDirectory, ArchiveRecordFileName, storedArchiveRecord{header{formatVersion}, objectName})
}
