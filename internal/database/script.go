package database

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

const (
	// maxCachedScripts and maxCachedQueryBytes bound the memory of a scriptCache.
	maxCachedScripts    = 256
	maxCachedQueryBytes = 16 << 10

	commentPattern = `--[^\n]*|/\*(?:[^*]|\*+[^*/])*(?:\*+/|\**$)`
)

// blankPattern matches SQL text without a statement.
var blankPattern = regexp.MustCompile(`^(?:[\s;\x{feff}]|` + commentPattern + `)*$`)

// dropPattern matches SQL text that is never cached, because the guard's verdict on it depends on the current schema.
var dropPattern = regexp.MustCompile(`(?i)\bdrop\b`)

// statement is a prepared statement and the source of each of its parameters.
type statement struct {
	*sqlite.Statement
	parameters []parameter
	// text is the SQL after extractPlaceholders.
	text string
	// control is nil unless the text is transaction control, for which Statement does nothing.
	control *transactionControl
}

// script is the compiled form of one SQL text. Each statement is prepared when execution first
// reaches it, because it may use a table that an earlier one creates.
type script struct {
	cache      *scriptCache
	statements []statement
	// source has the text that is not prepared yet, and placeholders describes its parameters.
	source       sqlite.Source
	placeholders []placeholder
	// refusal is the result of checkQuery.
	refusal error
	// argumentCount is the number of arguments that statements take.
	argumentCount int
	// argumentIndexes has the argumentIndex of each parameter name.
	argumentIndexes map[string]int

	hasTimeArguments, isCached, isInUse, wasReused bool
}

// start runs every statement but the last, and returns that one bound and ready to step. The caller
// resets it.
func (s *script) start(ctx context.Context, args []any, runControl controlFunc) (*sqlite.Statement, error) {
	arguments := argumentList{values: args}
	for index := 0; ; {
		if index == len(s.statements) {
			if err := s.prepareNext(); err != nil {
				return nil, err
			}
		}
		current, isLast := s.statements[index], s.source.GetTail() == "" && index == len(s.statements)-1
		if len(args) < s.argumentCount || isLast && len(args) > s.argumentCount {
			return nil, base.Errorf(base.CodeInvalidArgument, "the query expects %d arguments, got %d", s.argumentCount, len(args))
		}
		if s.hasTimeArguments {
			if err := current.checkSuffixedTimes(ctx, &arguments); err != nil {
				return nil, err
			}
		}
		if err := current.bindMatchingTexts(ctx, &arguments, s.hasTimeArguments); err != nil {
			return nil, err
		}
		if current.control != nil {
			if err := runControl(current.control); err != nil {
				return nil, err
			}
		}
		if isLast {
			return current.Statement, nil
		}
		if err := runToCompletion(ctx, current.Statement); err != nil {
			return nil, err
		}
		if s.isCached {
			index++
		} else { // A change of the schema visits every open statement of the connection.
			s.closeStatements()
		}
	}
}

func checkQuery(query, renumbered string) error {
	if offset := strings.IndexByte(query, 0); offset >= 0 {
		return base.Errorf(base.CodeInvalidArgument, "the query has a NUL byte at offset %d", offset)
	}
	return checkColumnReferences(query, renumbered)
}

func (s *script) prepareNext() error {
	if s.refusal != nil {
		return s.refusal
	}
	prepared, err := s.cache.prepare(&s.source)
	if err != nil {
		return err
	}
	if prepared.Statement == nil {
		// A text of comments only, such as an empty migration, does nothing and returns no row.
		s.source.Close()
		s.source = sqlite.NewSource("SELECT NULL WHERE false")
		return s.prepareNext()
	}
	count := prepared.CountParameters()
	if count > len(s.placeholders) {
		prepared.Close()
		return base.Errorf(base.CodeInvalidArgument, "the query has a parameter of an unsupported form")
	}
	if s.source.Skip(prepared.text); blankPattern.MatchString(s.source.GetTail()) {
		s.source.Close()
	}
	prepared.parameters, s.placeholders = s.assignArguments(s.placeholders[:count]), s.placeholders[count:]
	s.statements = append(s.statements, prepared)
	return nil
}

// release ends the use that scriptCache.acquire began.
func (s *script) release() {
	s.isInUse = false
	if !s.isCached {
		s.close()
	}
}

func (s *script) close() {
	s.closeStatements()
	s.source.Close()
}

func (s *script) closeStatements() {
	for _, prepared := range s.statements {
		prepared.Close()
	}
	s.statements = nil
}

func runToCompletion(ctx context.Context, prepared *sqlite.Statement) error {
	return scanRows(ctx, prepared, ignoreRow)
}

// scanRows calls scan for each row and then resets the statement.
func scanRows(ctx context.Context, prepared *sqlite.Statement, scan func(Row) error) error {
	// Reset can fail only after an early exit, whose error is the cause.
	defer func() { _ = prepared.Reset() }()
	for {
		if hasRow, err := prepared.StepContext(ctx); !hasRow {
			return err
		}
		if err := scan(Row{statement: prepared}); errors.Is(err, ErrStopScan) {
			return prepared.Reset()
		} else if err != nil {
			return err
		}
	}
}

// prepareFunc compiles the next statement of source, like [sqlite.Conn.Prepare].
type prepareFunc func(source *sqlite.Source) (statement, error)

// scriptKey includes describeTimeArguments, since chooseTimeTexts depends on it.
type scriptKey struct{ query, timeArguments string }

// scriptCache runs SQL texts on one connection and keeps their compiled form.
type scriptCache struct {
	prepare prepareFunc
	scripts map[scriptKey]*script
}

func newScriptCache(prepare prepareFunc) *scriptCache {
	return &scriptCache{prepare: prepare, scripts: map[scriptKey]*script{}}
}

func (c *scriptCache) exec(ctx context.Context, query string, args []any) error {
	return c.query(ctx, query, ignoreRow, args)
}

func ignoreRow(Row) error { return nil }

func (c *scriptCache) query(ctx context.Context, query string, scan func(Row) error, args []any) error {
	return c.run(ctx, query, scan, args, denyControl)
}

func (c *scriptCache) run(ctx context.Context, query string, scan func(Row) error, args []any, runControl controlFunc) error {
	compiled := c.acquire(query, args)
	defer compiled.release()
	last, err := compiled.start(ctx, args, runControl)
	if err != nil {
		return err
	}
	return scanRows(ctx, last, scan)
}

// acquire returns a script for exclusive use. A nested use of the same query gets its own copy.
func (c *scriptCache) acquire(query string, args []any) *script {
	key := scriptKey{query, describeTimeArguments(args)}
	cached := c.scripts[key]
	if cached != nil && !cached.isInUse {
		cached.isInUse, cached.wasReused = true, true
		return cached
	}
	created := &script{cache: c, isInUse: true, hasTimeArguments: key.timeArguments != ""}
	var timeTexts map[int]timeText
	if created.hasTimeArguments {
		timeTexts = chooseTimeTexts(query, args)
	}
	renumbered, placeholders := extractPlaceholders(query, timeTexts)
	created.source, created.placeholders, created.refusal = sqlite.NewSource(renumbered), placeholders, checkQuery(query, renumbered)
	if cached == nil && len(query) <= maxCachedQueryBytes && !dropPattern.MatchString(query) && c.reserveEntry() {
		created.isCached = true
		c.scripts[key] = created
	}
	return created
}

// reserveEntry reports whether another script fits. A full cache first evicts every script that
// was not reused since it was last full, so the outcome does not depend on map order.
func (c *scriptCache) reserveEntry() bool {
	if len(c.scripts) < maxCachedScripts {
		return true
	}
	for key, cached := range c.scripts {
		if !cached.wasReused && !cached.isInUse {
			cached.close()
			delete(c.scripts, key)
		}
		cached.wasReused = false
	}
	return len(c.scripts) < maxCachedScripts
}

func (c *scriptCache) close() {
	for _, cached := range c.scripts {
		cached.close()
	}
	clear(c.scripts)
}
