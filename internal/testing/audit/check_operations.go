package main

import (
	"fmt"
	"time"
)

// resumptionTimeout is the bound of G11.
const resumptionTimeout = 2 * time.Second

var operationPromises = map[string]promise{
	replacementFaultName: readinessPermitsReplacement, departureFaultName: shutdownReleasesDisk, partialStartFaultName: serviceFormsOnce,
}

// checkOperations checks G10 and G11. An operation ends only once every instance has all its copies again, without an operator.
// The checks of calls, registers and takeovers find a commit that it has lost.
func (k *checker) checkOperations() {
	for _, started := range k.instanceEvents[faultStarted] {
		tested, isOperation := operationPromises[started.Value]
		if !isOperation {
			continue
		}
		hasEnded := false
		for _, ended := range k.instanceEvents[faultEnded] {
			hasEnded = hasEnded || ended.Value == started.Value && ended.Instance == started.Instance && ended.Time.After(started.Time)
		}
		k.observe(tested, started.Instance+" at "+started.Time.Format(time.TimeOnly), hasEnded)
	}
	for _, e := range k.instanceEvents[commitsResumed] {
		delay := e.Time.Sub(e.Since)
		k.maxResumptionDelay = max(k.maxResumptionDelay, delay)
		subject := fmt.Sprintf("%s took %v from %s; %s", e.Instance, delay, e.Since.Format(time.StampMilli), e.Message)
		k.observe(crashesDoNotStall, subject, delay <= resumptionTimeout)
	}
}
