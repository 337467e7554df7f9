package database

import (
	"regexp"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// connectionStringPattern matches what a program passes to sql.Open for a database server or an SQLite driver.
var connectionStringPattern = regexp.MustCompile(`(?i)` + strings.Join([]string{
	`^\s*[a-z][a-z0-9+.-]*://`, // postgres://host/name
	`^\s*(jdbc|sqlite3?):`,
	`(^|[\s;?&])(host|hostaddr|port|server|data source|user|user id|uid|password|pwd|dbname|database|sslmode)\s*=`,
	`:[^/]*@|@(tcp|unix)\(`,      // user:password@tcp(host)/name
	`\?(\w+=\w+&)*(_\w+|cache)=`, // name.db?_pragma=busy_timeout(5000)
}, "|"))

// ValidatePath refuses a path that is not meant as the name of a file. Such a text can hold a password, so the
// error never repeats it, and callers must not add it.
func ValidatePath(path string) error {
	switch {
	case path == "" || path == ":memory:":
		return base.Errorf(base.CodeInvalidArgument, "database path %q must name a file: calls in memory would not survive a restart", path)
	case strings.HasPrefix(path, "file:"):
		return base.Errorf(base.CodeInvalidArgument, "the database path must be a file path, not an SQLite URI")
	case connectionStringPattern.MatchString(path):
		return base.Errorf(base.CodeInvalidArgument,
			"the database path is a URL or a connection string, but must name a local SQLite file without options, such as /data/payments.db")
	default:
		return nil
	}
}
