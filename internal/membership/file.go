package membership

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	fileName      = "membership"
	formatVersion = 1
)

// Stored is the content of a node's file.
type Stored struct {
	Node string `json:"node"`
	// Layout names the service with its instance count, and says whether it is keyed.
	Layout string `json:"layout"`
	Record Record `json:"record"`
}

// envelope is the JSON of the file. Checksum is the XXH64 of the bytes of Content.
type envelope struct {
	Checksum uint64          `json:"checksum,string"`
	Content  json.RawMessage `json:"content"`
}

// header is part of the content, and so inside the checksum, so that damage cannot pass for a later format.
type header struct {
	Version int `json:"version"`
}

// Load reads the file in directory. It returns fs.ErrNotExist without one, base.CodeCorrupt for a damaged one, and
// base.CodeUnsupportedVersion for one of a later release.
func Load(files base.FileSystem, directory string) (stored Stored, err error) {
	path := filepath.Join(directory, fileName)
	if err := loadFile(files, path, &stored); err != nil {
		return Stored{}, err
	}
	if err := stored.Record.Validate(); err != nil {
		return Stored{}, base.Errorf(base.CodeCorrupt, "%s: %w", path, err)
	}
	return stored, nil
}

// loadFile decodes the content of the file at path into target.
func loadFile(files base.FileSystem, path string, target any) error {
	file, err := files.OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.NewSectionReader(file, 0, size))
	if err != nil {
		return err
	}
	var outer envelope
	if err := json.Unmarshal(data, &outer); err != nil || xxhash.Sum64(outer.Content) != outer.Checksum {
		return base.Errorf(base.CodeCorrupt, "%s does not match its checksum", path)
	}
	var decoded header
	if err := json.Unmarshal(outer.Content, &decoded); err != nil || decoded.Version != formatVersion {
		return base.Errorf(base.CodeUnsupportedVersion, "%s has format %d, and this build reads format %d", path, decoded.Version, formatVersion)
	}
	if err := json.Unmarshal(outer.Content, target); err != nil {
		return base.Errorf(base.CodeCorrupt, "%s: %w", path, err)
	}
	return nil
}

// Save replaces the file in directory atomically and durably.
func Save(files base.FileSystem, directory string, stored Stored) error {
	return saveFile(files, directory, fileName, struct {
		header
		Stored
	}{header{formatVersion}, stored})
}

func saveFile(files base.FileSystem, directory, name string, content any) error {
	encoded, _ := json.Marshal(content)                               // Its types cannot fail.
	data, _ := json.Marshal(envelope{xxhash.Sum64(encoded), encoded}) // The same.
	path := filepath.Join(directory, name)
	temporaryPath := path + ".new"
	if err := files.Remove(temporaryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := files.CreateFile(temporaryPath)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := files.Rename(temporaryPath, path); err != nil {
		return err
	}
	return files.SyncDirectory(directory)
}
