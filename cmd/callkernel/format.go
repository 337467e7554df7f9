package main

import (
	"encoding/base64"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func formatError(err *base.Error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

// truncateCell keeps a stack trace from filling a table. "calls show" and --json print all of it.
func truncateCell(text string) string {
	const maxLength = 200
	if characters := []rune(text); len(characters) > maxLength {
		return string(characters[:maxLength]) + "..."
	}
	return text
}

// formatAge returns the time since start, or "" for the zero time.
func formatAge(start time.Time) string {
	if start.IsZero() {
		return ""
	}
	return max(time.Since(start), 0).Round(time.Second).String()
}

func formatDuration(duration time.Duration) string {
	if duration == 0 {
		return ""
	}
	return duration.Round(10 * time.Microsecond).String()
}

func formatTime(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.UTC().Format("2006-01-02T15:04:05.000Z")
}

func formatPayload(payload *adminapi.Payload) string {
	switch {
	case payload == nil:
		return ""
	case payload.Bytes != nil:
		return "base64: " + base64.StdEncoding.EncodeToString(payload.Bytes)
	default:
		return payload.Text
	}
}
