package main

import (
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	terminationTerminated = "terminated"
	webhookCompleted      = "completed"
	settlementTimeout     = time.Second
)

type webhook struct {
	Key, Token, Payload string
	Status              int
	Outcome             string `json:"outcome"`
}

// runWorkflowScenario races terminations, cancels, re-drives and webhooks with their runs, under all faults.
func runWorkflowScenario(d *driver) {
	d.startServices()
	// The read lock is held while a webhook is sent.
	var webhookLock sync.RWMutex
	observe := func(r providerRequest) {
		if r.Token == "" {
			return
		}
		delay := d.drawDuration(0, 2*settlementTimeout) * time.Duration(d.drawIndex(4)) / 3
		for _, payload := range []string{"paid", "paid", "declined"} {
			time.AfterFunc(delay+d.drawDuration(0, 10*time.Millisecond), func() {
				webhookLock.RLock()
				defer webhookLock.RUnlock()
				d.sendWebhook(r.Key, r.Token, payload)
			})
		}
	}
	d.onProviderRequest.Store(&observe)
	runPhase(d.loadDuration, d.addNodeFaults(
		newOpenLoop(300*time.Millisecond, d.runPayoutRace), newOpenLoop(time.Second, d.runBatchRace),
		newOpenLoop(50*time.Millisecond, func() {
			r := d.newRequest()
			r.Delay = settlementTimeout
			d.finishCall(d.startCall(settleMethod, r, ""))
		}))...)
	d.waitForOpenCalls()
	token := d.record.Webhooks[0].Token
	wrongToken := token[:len(token)-2] + map[bool]string{false: "aa", true: "ba"}[strings.HasSuffix(token, "aa")]
	d.expectEqual(promiseCallbacks, "the status of a webhook with a wrong token", http.StatusNotFound, d.sendWebhook("", wrongToken, "paid").Status)
	webhookLock.Lock()
	d.recordEffects()
}

func (d *driver) sendWebhook(key, token, payload string) webhook {
	w := webhook{Key: key, Token: token, Payload: payload}
	w.Status = d.sendRequest(calleeService, http.MethodPost, "/callbacks/"+token, "", payload, &w)
	appendRecord(d, &d.record.Webhooks, w)
	return w
}

func (d *driver) terminateCall(c *call) {
	c.Termination = decodeOutput[[]struct{ Outcome string }](d.repeatCommand("terminate", c.ID, "--yes", "--json"))[0].Outcome
}

// redriveCall re-drives a failed call with two racing commands, which must name the same new call.
func (d *driver) redriveCall(c *call) {
	var ids [2]string
	redrive := func(index int) func() {
		return func() {
			ids[index] = decodeOutput[[]struct {
				ID string `json:"new_call_id"`
			}](d.repeatCommand("redrive", c.ID, "--json"))[0].ID
		}
	}
	runConcurrently(redrive(0), redrive(1))
	d.expectEqual(promiseChildren, "the second re-drive of "+c.ID, ids[0], ids[1])
	c.Redrive = d.waitForOutcome(ids[0])
	d.expectEqual(promiseChildren, "the state of the re-drive of "+c.ID+", with the error code "+c.Redrive.ErrorCode, stateDone, c.Redrive.State)
}

func (d *driver) runPayoutRace() {
	r := d.newRequest()
	r.Count, r.FailsUntil = d.drawIndex(4), time.Now().Add(d.drawDuration(0, time.Second))
	c := d.startCall(payoutMethod, r, "")
	time.Sleep(d.drawDuration(0, time.Second))
	d.terminateCall(c)
	if d.finishCall(c).Outcome.State == stateFailed && d.drawIndex(2) == 0 {
		d.redriveCall(c)
	}
}

func (d *driver) runBatchRace() {
	r, interruption := d.newRequest(), d.drawIndex(4)
	r.Count = 1 + d.drawIndex(400)
	if interruption == 0 {
		r.FailsUntil = time.Now().Add(2 * time.Second)
	}
	c := d.startCall(batchMethod, r, "")
	switch time.Sleep(d.drawDuration(0, 100*time.Millisecond)); interruption {
	case 1:
		d.cancelCall(c)
	case 2:
		d.terminateCall(c)
	}
	if d.finishCall(c).Outcome.State == stateFailed && d.drawIndex(4) > 0 {
		time.Sleep(time.Until(r.FailsUntil))
		d.redriveCall(c)
	}
}
