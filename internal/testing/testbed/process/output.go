package process

import (
	"bytes"
	"encoding/json"
	"io"
	"os"
)

// StartWithLog is [Group.Start] with the child's standard error appended to the file at logPath.
func (g *Group) StartWithLog(spec Spec, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	spec.Stderr = logFile
	return g.Start(spec)
}

// NewJSONLineWriter returns a Spec.Stdout that decodes each line and passes it to handleValue. It ignores
// the incomplete last line of a killed child.
func NewJSONLineWriter[T any](handleValue func(T)) io.Writer {
	return &jsonLineWriter[T]{handleValue: handleValue}
}

type jsonLineWriter[T any] struct {
	handleValue func(T)
	pending     []byte
}

func (w *jsonLineWriter[T]) Write(data []byte) (int, error) {
	w.pending = append(w.pending, data...)
	for {
		line, rest, isComplete := bytes.Cut(w.pending, []byte("\n"))
		if !isComplete {
			return len(data), nil
		}
		w.pending = rest
		var value T
		if err := json.Unmarshal(line, &value); err != nil {
			return 0, err
		}
		w.handleValue(value)
	}
}
