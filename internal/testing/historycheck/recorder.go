package main

import (
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/gulmarfreight/callkernel/internal/testing/historycheck/history"
)

const recordName = "record.gob"

// recorder collects the record of one scenario. It is safe for concurrent use.
type recorder struct {
	mutex  sync.Mutex
	record history.Record
}

func (r *recorder) update(change func(*history.Record)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.record)
}

func (r *recorder) writeRecord(path, eventPath string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	events, err := os.Open(eventPath)
	if err != nil {
		return err
	}
	defer events.Close()
	for decoder := json.NewDecoder(events); decoder.More(); {
		var event history.Event
		if err := decoder.Decode(&event); err != nil {
			return err
		}
		r.record.Events = append(r.record.Events, event)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(&r.record), file.Close())
}

func readRecord(path string) (*history.Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var record history.Record
	return &record, gob.NewDecoder(file).Decode(&record)
}

// printOrder prints the faults, and all that the record has of the order with a token or a call id.
func printOrder(record *history.Record, tokenOrID string) {
	token := tokenOrID
	for _, operation := range record.Operations {
		if operation.Request.CallID == tokenOrID || operation.Response.CallID == tokenOrID {
			token = operation.Request.Order.Token
		}
	}
	printSelected(record.Faults, func(history.Fault) bool { return true })
	printSelected(record.Operations, func(operation history.Operation) bool { return operation.Request.Order.Token == token })
	printSelected(record.Events, func(event history.Event) bool { return event.Token == token })
	printSelected(record.Rows, func(row history.Row) bool { return strings.HasPrefix(row.Order.Token+"/", token+"/") })
}

func printSelected[T any](values []T, isSelected func(T) bool) {
	for _, value := range values {
		if isSelected(value) {
			encoded, _ := json.Marshal(value) // The types of package history have no value that JSON refuses.
			fmt.Println(string(encoded))
		}
	}
}
