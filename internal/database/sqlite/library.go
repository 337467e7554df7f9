package sqlite

import (
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The SQLite releases with which this binding works. The program's go.mod can select another one than this
// module's. Earlier ones can race a restart of the WAL with a checkpoint. The binding reads a few private fields,
// whose names the compiler checks and whose meaning only a new major version would change; the file layer's own
// assumptions are verified by the checksums that it writes.
const minVersionNumber, maxVersionNumber = 3_051_003, 3_999_999

// init corrects the page size on linux/arm64, exactly as the module's own driver does.
func init() { sqlite3.PatchIssue199() }

func checkVersion(versionNumber int) error {
	if versionNumber < minVersionNumber || versionNumber > maxVersionNumber {
		return base.Errorf(base.CodeUnsupportedVersion, "modernc.org/sqlite contains SQLite version number %d, but callkernel needs %d to %d",
			versionNumber, minVersionNumber, maxVersionNumber)
	}
	return nil
}
