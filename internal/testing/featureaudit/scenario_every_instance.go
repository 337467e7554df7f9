package main

import (
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// broadcast is the final answer to a call of every instance.
type broadcast struct {
	Method, Key string
	State       string         `json:"state"`
	Calls       []callResponse `json:"calls"`
}

func runEveryInstanceScenario(d *driver) {
	d.settings.HasSchedules = true
	d.startServices()
	time.Sleep(2 * time.Second)
	d.record.Schedules = runPhase(d.loadDuration, d.addNodeFaults(
		d.newDepositLoop(60),
		newOpenLoop(400*time.Millisecond, func() { d.callEveryInstance(broadcastMethod, d.newPath("broadcast")) }),
		d.newClosedLoop(time.Second, d.queryPages),
		d.newClosedLoop(2*time.Second, func() {
			if result := d.runCommand("sql", "-s", calleeService, "--json", selectEffectsWithoutInstance); result.ExitCode == 0 {
				d.recordRows(sourceSQL, result.Start, decodeOutput[[]effect](result))
			} else {
				d.expectEqual(promiseCompleteReads, "the output of a failed query", "", result.Output)
			}
		}))...)
	d.waitForOpenCalls()
	d.recordEffects()
}

// callEveryInstance polls at random nodes until all calls are final.
func (d *driver) callEveryInstance(m *method, key string) {
	b := broadcast{Method: m.String(), Key: key}
	d.waitUntil("the calls of "+key+" end", func() bool {
		return d.sendRequest(callerService, http.MethodPost, "/calls/"+b.Method+"/all?"+waitParameter, key, request{Key: key}, &b) != http.StatusAccepted
	})
	appendRecord(d, &d.record.Broadcasts, b)
}

// queryPages reads all effects, with each page at a random node.
func (d *driver) queryPages() {
	start, isAnswered := time.Now(), map[string]bool{}
	var effects []effect
	for parameters := ""; ; {
		var page struct {
			Responses []struct {
				Instance string
				Response []effect
			}
			NextCursor *string `json:"next_cursor"`
		}
		path := "/queries/" + listQuery.String() + "/all?" + parameters
		if status := d.sendRequest(callerService, http.MethodPost, path, "", 0, &page); status != http.StatusOK {
			panic(fmt.Errorf("a page of %s has the status %d", listQuery, status))
		}
		for _, response := range page.Responses {
			effects, isAnswered[response.Instance] = append(effects, response.Response...), true
		}
		if page.NextCursor == nil {
			break
		}
		parameters = "cursor=" + url.QueryEscape(*page.NextCursor)
	}
	d.expectEqual(promiseCompleteReads, "the instances of a paged query", len(d.record.Instances), len(isAnswered))
	d.recordRows(sourcePages, start, effects)
}
