package adminapi

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// The routes of DataController, which are streams.
const (
	sqlRoute    = "POST /api/v1/data/sql"
	exportRoute = "POST /api/v1/data/export"
	repairRoute = "POST /api/v1/data/repair"
)

const (
	// MaxSQLBytes bounds a query or a repair script.
	MaxSQLBytes = 1 << 20
	// maxStreamRequestBytes allows SQL in which JSON escapes every byte.
	maxStreamRequestBytes = 7 * MaxSQLBytes
	maxLoggedSQLBytes     = 500
)

// DataController reads and repairs the service's own tables in one running instance.
type DataController interface {
	// RunSQL writes the rows in the encoding of RowEncoder. It sees every commit that was confirmed before it began.
	RunSQL(ctx context.Context, request SQLRequest, output io.Writer) (SQLResult, error)
	// ExportDatabase writes the pages of such a snapshot, for database.ImportBackup.
	ExportDatabase(ctx context.Context, output io.Writer) (ExportResult, error)
	// Repair reads copyFile only if it has to run the script.
	Repair(ctx context.Context, request RepairRequest, copyFile io.Reader) (RepairResult, error)
}

// SQLRequest is one read-only statement.
type SQLRequest struct {
	Query string `json:"query"`
	// Timeout bounds the time for which the query holds its snapshot.
	Timeout time.Duration `json:"timeout_ns"`
}

// LogValue shortens the query.
func (r SQLRequest) LogValue() slog.Value {
	return slog.StringValue(base.ShortenText(r.Query, maxLoggedSQLBytes))
}

// SQLResult describes the rows that a query has written.
type SQLResult struct {
	Columns  []string `json:"columns"`
	RowCount int64    `json:"row_count"`
}

// ExportResult has what the exported pages must match.
type ExportResult struct {
	States pagefile.ChecksumPair `json:"states,string"`
}

// RepairRequest runs a script in one transaction, with a copy of the instance's database attached.
type RepairRequest struct {
	Script string `json:"script"`
	// CopyHash is the hexadecimal SHA-256 of the copy. The instance applies a script at most once with each copy.
	CopyHash  string `json:"copy_hash"`
	CopyBytes int64  `json:"copy_bytes"`
	// Timeout bounds the script, for which the instance's other commits wait.
	Timeout time.Duration `json:"timeout_ns"`
	DryRun  bool          `json:"dry_run,omitzero"`
	// Again allows a script that the instance has applied with another copy.
	Again bool `json:"again,omitzero"`
	// Operator is set by the server.
	Operator string `json:"-"`
}

// LogValue shortens the script.
func (r RepairRequest) LogValue() slog.Value {
	return slog.GroupValue(slog.String("script", base.ShortenText(r.Script, maxLoggedSQLBytes)), slog.Bool("dry_run", r.DryRun),
		slog.String("copy_hash", base.ShortenText(r.CopyHash, base.MaxNameBytes)))
}

// RepairOutcome is what a RepairRequest has done.
type RepairOutcome string

// The outcomes of a repair.
const (
	RepairApplied RepairOutcome = "applied"
	// RepairAlreadyApplied comes with the changes of the earlier request.
	RepairAlreadyApplied RepairOutcome = "already_applied"
	RepairDryRun         RepairOutcome = "dry_run"
)

// RepairResult is the outcome of a RepairRequest.
type RepairResult struct {
	Outcome RepairOutcome `json:"outcome"`
	database.RepairChanges
	// Duration is the time of the script, and 0 for RepairAlreadyApplied.
	Duration time.Duration `json:"duration_ns"`
}

func (s Server) addDataRoutes(mux *http.ServeMux) {
	mux.Handle(sqlRoute, serveStream(s,
		func(ctx context.Context, target Target, _ string, request SQLRequest, _ io.Reader, output io.Writer) (SQLResult, error) {
			return target.Controller.RunSQL(ctx, request, output)
		}))
	mux.Handle(exportRoute, serveStream(s,
		func(ctx context.Context, target Target, _ string, _ struct{}, _ io.Reader, output io.Writer) (ExportResult, error) {
			return target.Controller.ExportDatabase(ctx, output)
		}))
	mux.Handle(repairRoute, serveStream(s,
		func(ctx context.Context, target Target, operator string, request RepairRequest, upload io.Reader, _ io.Writer) (RepairResult, error) {
			request.Operator = operator
			return target.Controller.Repair(ctx, request, upload)
		}))
}

// RunSQL implements DataController.
func (c *Client) RunSQL(ctx context.Context, request SQLRequest, output io.Writer) (SQLResult, error) {
	return sendStream[SQLResult](ctx, c, sqlRoute, request, nil, output)
}

// ExportDatabase implements DataController.
func (c *Client) ExportDatabase(ctx context.Context, output io.Writer) (ExportResult, error) {
	return sendStream[ExportResult](ctx, c, exportRoute, struct{}{}, nil, output)
}

// Repair implements DataController.
func (c *Client) Repair(ctx context.Context, request RepairRequest, copyFile io.Reader) (RepairResult, error) {
	return sendStream[RepairResult](ctx, c, repairRoute, request, copyFile, io.Discard)
}
