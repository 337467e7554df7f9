package main

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

const unknownCallID = "00000000000000aa-7"

func TestStatusMarksUnreachableInstances(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.startBlockedCharge("block")
	assert.Contains(t, d.runCLI(0, "status").stdout, "3 healthy")

	d.stopNode(d.payments)
	assert.NotContains(t, d.waitForOutput("unreachable peers: 1", "status", "--problems"), "booking-1")
	replies := decodeOutput[[]adminapi.InstanceStatus](d, exitUnreachable, "status")
	require.Len(t, replies, 3)
	assert.Equal(t, adminapi.CodeUnreachable, replies[1].Error.Code)
	assert.Equal(t, 1, replies[2].Result.BoundCalls)
	d.runCLI(exitUnhealthy, "status", "--service", "web")
	assert.Regexp(t, `web-1 +payments-1 +unreachable`, d.runCLI(exitUnreachable, "peers", "payments-1").stdout)
}

func TestShowFollowsCallToItsBlockedChild(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := kerneltest.Call(d.web, bookMethod, "block", callkernel.WithMetadata("tenant", "north"))
	kerneltest.WaitUntil(t, "the second child has reported progress", func() bool {
		runs := decodeOutput[adminapi.Listing](d, 0, "calls", "list", "--runs", "--service=payments").Records
		return len(runs) == 1 && runs[0].Progress == "block"
	})
	d.waitForOutput("balance: payments.charge", "calls", "show", `"`+id.String()+`",`)

	trace := decodeOutput[adminapi.Trace](d, 0, "calls", "show", id.String(), "--instance=web-1")
	assert.Equal(t, "booking-1", trace.Callee.Instance)
	assert.Nil(t, trace.Caller.Request)
	assert.Nil(t, trace.Caller.Metadata)
	require.Len(t, trace.Children, 2)
	assert.Equal(t, callkernel.StateDone, trace.Children[0].Callee.State)
	childID := trace.Children[1].CallID.String()
	assert.Contains(t, trace.Diagnosis, childID+") is open: attempt 1 on payments-1 has not returned")
	assert.Regexp(t, `parent +`+id.String(), d.runCLI(0, "calls", "show", childID).stdout)
	assert.Regexp(t, `tenant=north\n +request +"block"`, d.runCLI(0, "calls", "show", id.String(), "--payloads").stdout)

	d.stopNode(d.payments)
	d.waitForOutput("payments-1 is unreachable", "calls", "show", id.String())
	d.stopNode(d.web)
	trace = decodeOutput[adminapi.Trace](d, 0, "calls", "show", id.String())
	assert.Nil(t, trace.Caller)
	assert.Len(t, trace.Children, 2)
}

func TestShowListsChildrenOfFinishedCall(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id, otherID := kerneltest.Call(d.web, bookMethod, "decline"), kerneltest.Call(d.web, bookMethod, "ok")
	d.web.WaitForState(id, callkernel.StateFailed)
	d.web.WaitForState(otherID, callkernel.StateDone)

	trace := decodeOutput[adminapi.Trace](d, 0, "calls", "show", id.String())
	require.Len(t, trace.Children, 2)
	assert.Equal(t, "finished, with its effect committed once", trace.Children[0].Diagnosis)
	assert.Equal(t, "failed, and no step has left an effect: declined: the card has expired", trace.Children[1].Diagnosis)
}

func TestCallIsUnknownOnlyIfEveryInstanceAnswers(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.runCLI(exitNotFound, "calls", "show", unknownCallID)
	d.stopNode(d.booking)
	assert.Contains(t, d.runCLI(exitUnreachable, "calls", "show", unknownCallID).stderr, "booking-1")
}

func (d *deployment) setExpiryTimer() (id callkernel.TimerID) {
	d.web.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = expiryTimer.Set(ctx, tx, time.Hour, "hold")
		return err
	})
	return id
}

func TestListAppliesFilters(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	failed := kerneltest.Call(d.booking, chargeMethod, "decline")
	d.booking.WaitForState(failed, callkernel.StateFailed)
	first, second, timer := d.startBlockedCharge("first"), d.startBlockedCharge("second"), d.setExpiryTimer()

	for args, expected := range map[string][]callkernel.CallID{
		"":                                    {first, second},
		"--limit 1":                           {first},
		"--state all":                         {second, first, failed},
		"--state Failed,in-doubt":             {failed},
		"--method timer:*":                    {timer},
		"--method payments.* --newer-than 1h": {first, second},
		"--method booking.book":               nil,
		"--older-than 1h":                     nil,
		"--runs --state all --peer booking-1": {failed},
	} {
		assert.Equal(t, expected, d.listCallIDs(strings.Fields(args)...), args)
	}
	assert.Contains(t, d.runCLI(0, "calls", "list", "-n1").stderr, "More than 1")
}

func TestDatabaseOfStoppedInstanceIsReadWithoutChange(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	bound := d.startBlockedCharge("block")
	d.stopNode(d.payments)
	d.waitForOutput("unreachable peers", "status")
	waiting := kerneltest.Call(d.web, chargeMethod, "ok", callkernel.WithRoutingKey("customer"))
	d.waitForOutput("backlog of web-1 for payments-1; payments-1 is unreachable", "calls", "list")
	d.stopNode(d.web)
	before, err := os.ReadFile(d.web.Config.Path)
	require.NoError(t, err)

	d.flags = append(d.flags, "--database", d.web.Config.Path)
	assert.Equal(t, []callkernel.CallID{bound, waiting}, d.listCallIDs())
	assert.Regexp(t, `web-1 +stored:active( +-){4} +1 +1 +0`, d.runCLI(0, "status").stdout)
	assert.Contains(t, d.runCLI(0, "calls", "show", bound.String()).stdout, "waits for the result from payments-1")
	assert.Contains(t, d.runCLI(0, "calls", "show", bound.String(), "--database", d.payments.Config.Path).stdout, "Callee payments-1")
	assert.Contains(t, d.runCLI(exitUsage, "cancel", bound.String()).stderr, "read-only")
	d.runCLI(exitUsage, "status", "--instance=booking-1")
	after, err := os.ReadFile(d.web.Config.Path)
	require.NoError(t, err)
	assert.Equal(t, before, after)
}

func TestOutputEscapesControlCharacters(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.startBlockedCharge(markupText).String()
	assert.Contains(t, d.runCLI(0, "calls", "show", id).stdout, `</b>\x1b[2J\nsecond row\u202e\u009b`)
	assert.Equal(t, markupText, decodeOutput[adminapi.Trace](d, 0, "calls", "show", id).Caller.Progress)
	for _, format := range []string{"--json=false", "--json=true"} {
		assert.NotRegexp(t, "[\x1b\u202e\u009b]|\nsecond", d.runCLI(0, "calls", "show", id, "--payloads", format).stdout)
	}
}

func TestInstanceCertificateIsNotAnOperatorCredential(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	id := d.startBlockedCharge("block")
	d.flags = append(d.flags, "--address", d.getAdminAddress(d.web))
	assert.Equal(t, []callkernel.CallID{id}, d.listCallIDs())
	assert.Contains(t, d.runCLI(exitDenied, "cancel", id.String(), "--cert", d.web.Config.TLS.CertFile).stderr, "not an operator")
	assert.False(t, d.web.GetStatus(id).CancelRequested)
}

func TestOperatorOfAnotherAuthorityIsDenied(t *testing.T) {
	t.Parallel()
	d := startDeployment(t)
	d.runCLI(exitDenied, "status", "--ca", startDeployment(t).web.Config.TLS.CAFile)
}
