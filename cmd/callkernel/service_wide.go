package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/servicewide"
	"github.com/gulmarfreight/callkernel/internal/textfile"
)

// checkServiceSelection refuses a command on business data that would cover the whole directory by default, or a part of a service unasked.
func (s *session) checkServiceSelection() error {
	switch {
	case s.databasePath != "":
	case s.serviceNames == nil && s.instanceNames == nil:
		return newExitError(exitUsage, "no service is selected: pass --service or --instance")
	case s.address != "" && s.serviceNames != nil:
		return newExitError(exitUsage, "--address reaches only the instances of one node; pass --directory for the whole service")
	}
	for _, name := range s.instanceNames {
		if _, err := s.getTarget(name); err != nil {
			return err
		}
	}
	return nil
}

// runWithProgress calls run with an operation on the selected instances.
func (s *session) runWithProgress(activity string, run func(servicewide.Operation)) {
	progress := &servicewide.Progress{}
	defer s.showProgress(func() string {
		return fmt.Sprintf("%s: %d of %d instances, %s", activity, progress.InstanceCount.Load(), len(s.selected),
			humanize.IBytes(uint64(progress.ByteCount.Load())))
	})()
	run(servicewide.Operation{Instances: s.selected, RetryTimeout: s.timeout, Progress: progress})
}

// reportGroupedFailures is reportFailures with one line for the instances that share an error. consequence ends the returned error.
func (s *session) reportGroupedFailures(ctx context.Context, failures []adminapi.Failure, consequence string) error {
	if len(failures) == 0 {
		return nil
	}
	var messages []string
	instancesByMessage := map[string][]string{}
	for _, failure := range failures {
		if message := failure.Error.Error(); ctx.Err() == nil || failure.Error.Code != base.CodeCancelled {
			if instancesByMessage[message] == nil {
				messages = append(messages, message)
			}
			instancesByMessage[message] = append(instancesByMessage[message], failure.Instance)
		}
	}
	for _, message := range messages {
		s.printNotice("%s: %s", strings.Join(instancesByMessage[message], ","), message)
	}
	if ctx.Err() != nil {
		return newExitError(exitFailure, "the command was interrupted; %s", consequence)
	}
	// A repetition does not help against any other error.
	index := slices.IndexFunc(failures, func(failure adminapi.Failure) bool { return failure.Error.Code != adminapi.CodeUnreachable })
	return newExitError(getExitCode(failures[max(index, 0)].Error), "%s", consequence)
}

// readSQL returns the text of the file at path, or of standard input for "-".
func (s *session) readSQL(path string) (string, error) {
	input, name := s.stdin, "standard input"
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return "", newExitError(exitUsage, "read the SQL file: %w", err)
		}
		defer file.Close()
		input, name = file, path
	}
	content, err := io.ReadAll(io.LimitReader(input, adminapi.MaxSQLBytes+1))
	if err == nil && len(content) > adminapi.MaxSQLBytes {
		err = fmt.Errorf("it exceeds %s", humanize.IBytes(adminapi.MaxSQLBytes))
	}
	if err == nil {
		content, err = textfile.Decode(content)
	}
	if err == nil && !utf8.Valid(content) {
		err = errors.New("it is not valid UTF-8; save it as UTF-8")
	}
	if err != nil {
		return "", newExitError(exitUsage, "%s: %w", name, err)
	}
	return string(content), nil
}
