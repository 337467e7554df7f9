package main

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
)

const outputBufferBytes = 64 << 10

type sqlOptions struct {
	isCSV   bool
	timeout time.Duration
}

func newSQLCommand(c *cli) *cobra.Command {
	var options sqlOptions
	command := &cobra.Command{
		Use:   "sql --service NAME QUERY",
		Short: "Run a read-only SQL query on every instance of a service",
		Long: `Run one read-only SQL statement on every selected instance, and print the rows of each after its name.
Each instance sorts, limits and aggregates only its own rows. Nothing is printed unless all have answered.
With "-", the query is read from standard input.

The rows wait in TMPDIR, and each has at most 64 MiB. Queries use at most a quarter of a node's cores, or one, so calls continue.
Numbers have all their digits, and a real the shortest exact form, such as 1.0. The other values are written as follows.

         table                          --csv             --json
  NULL   NULL                           empty             null
  text   quoted if it could be misread  always quoted     a string, or {"text_base64": ...} if it is not UTF-8
  blob   x'00ff'                        \x00ff            {"blob_base64": "AP8="}

CSV changes no text in a file or pipe, so import it into a spreadsheet as text. On a terminal, it escapes control characters.`,
		Example: `  callkernel sql -s booking "SELECT count(*) FROM bookings"` + "\n" + `  callkernel sql -s booking --csv - < week.sql > week.csv`,
		Args:    cobra.ExactArgs(1),
		RunE:    c.runQuery(func(ctx context.Context, s *session, args []string) error { return s.runSQL(ctx, args[0], options) }),
	}
	command.Flags().BoolVar(&options.isCSV, "csv", false, "print CSV instead of a table")
	command.Flags().DurationVar(&options.timeout, "query-timeout", time.Minute, "timeout of the query on each instance")
	return command
}

func (s *session) runSQL(ctx context.Context, query string, options sqlOptions) (err error) {
	switch {
	case options.isCSV && s.isJSON:
		err = newExitError(exitUsage, "--csv and --json exclude each other")
	case options.timeout <= 0:
		err = newExitError(exitUsage, "--query-timeout %s is not positive", options.timeout)
	case !utf8.ValidString(query):
		err = newExitError(exitUsage, "the query is not valid UTF-8")
	default:
		err = s.checkServiceSelection()
	}
	if err == nil && query == "-" {
		query, err = s.readSQL(query)
	}
	if err != nil {
		return err
	}
	request := adminapi.SQLRequest{Query: query, Timeout: options.timeout}
	var rows *servicewide.Rows
	var failures []adminapi.Failure
	s.runWithProgress("query", func(operation servicewide.Operation) {
		rows, failures, err = operation.RunQuery(ctx, func(ctx context.Context, target adminapi.Target, output io.Writer) (adminapi.SQLResult, error) {
			if s.databasePath != "" {
				return adminapi.RunSQLOnFile(ctx, s.databasePath, request, output)
			}
			return target.Controller.RunSQL(ctx, request, output)
		})
	})
	if rows == nil {
		return cmp.Or(err, s.reportGroupedFailures(ctx, failures, "no row was printed, because the result is incomplete"))
	}
	defer rows.Close()
	writeRows, output := writeTable, bufio.NewWriterSize(s.stdout, outputBufferBytes)
	if options.isCSV {
		writeRows = csvFormat{escapesText: isTerminal(s.stdout)}.writeCSV
	} else if s.isJSON {
		writeRows = writeJSONRows
	}
	return cmp.Or(writeRows(ctx, output, rows), output.Flush())
}
