// Command history is a test service on the public API of callkernel.
package main

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"time"
)

type object = map[string]any

// Request is the payload of every method. It tells the handler what to do.
type Request struct {
	Name           string    `json:"name"`
	Method         string    `json:"method,omitempty"`
	RoutingKey     string    `json:"routing_key,omitempty"`
	OrderingKey    string    `json:"ordering_key,omitempty"`
	TimeoutMs      int       `json:"timeout_ms,omitempty"`
	DelayMs        int       `json:"delay_ms,omitempty"`
	SleepMs        int       `json:"sleep_ms,omitempty"`
	WorkMs         int       `json:"work_ms,omitempty"`
	FirstWorkMs    int       `json:"first_work_ms,omitempty"`
	ItemCount      int       `json:"item_count,omitempty"`
	SortsItems     bool      `json:"sorts_items,omitempty"`
	ReportsWaits   bool      `json:"reports_waits,omitempty"`
	SelectMs       int       `json:"select_ms,omitempty"`
	FailCount      int       `json:"fail_count,omitempty"`
	SignalCount    int       `json:"signal_count,omitempty"`
	FailUntil      float64   `json:"fail_until,omitempty"`
	IsPermanent    bool      `json:"is_permanent,omitempty"`
	IsDetached     bool      `json:"is_detached,omitempty"`
	IsTolerated    bool      `json:"is_tolerated,omitempty"`
	SkipsWait      bool      `json:"skips_wait,omitempty"`
	DisablesCancel bool      `json:"disables_cancel,omitempty"`
	Children       []Request `json:"children,omitempty"`
	ResponseBytes  int       `json:"response_bytes,omitempty"`
	SelectsChild   bool      `json:"selects_child,omitempty"`
	Padding        string    `json:"padding,omitempty"`
}

// Operation is one request of a client to a node.
type Operation struct {
	Kind      string          `json:"kind"`
	Name      string          `json:"name,omitempty"`
	Key       string          `json:"key,omitempty"`
	ID        string          `json:"id,omitempty"`
	Instance  string          `json:"instance,omitempty"`
	CancelID  json.RawMessage `json:"cancel_id,omitempty"`
	Value     int             `json:"value,omitempty"`
	WaitMs    int             `json:"wait_ms,omitempty"`
	RollsBack bool            `json:"rolls_back,omitempty"`
	Request   *Request        `json:"request,omitempty"`
}

func getUnixSeconds() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

func convertMs(milliseconds int) time.Duration { return time.Duration(milliseconds) * time.Millisecond }

// shortenResponse replaces the padding of a response by its length and checksum.
func shortenResponse(response string) string {
	if len(response) <= 32 {
		return response
	}
	return fmt.Sprint(response[:20], ":", len(response), ":", crc32.ChecksumIEEE([]byte(response)))
}

func emitEvent(event object) {
	line, _ := json.Marshal(event)
	os.Stdout.Write(append(line, '\n'))
}

func exitOnError(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "fatal:", err)
		os.Exit(1)
	}
}

func main() {
	runNode(os.Args[2:])
}
