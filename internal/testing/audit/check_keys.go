package main

import "fmt"

func (k *checker) checkKeyBatches() {
	for _, e := range k.instanceEvents[keysRefused] {
		k.observe(idempotencyKeyHolds, fmt.Sprintf("%s refused a batch of keys: %s: %s", e.Instance, e.Code, e.Message), false)
	}
	for _, e := range k.instanceEvents[keysProbed] {
		probe, subject := e.Probe, fmt.Sprintf("%s %+v", e.Token, *e.Probe)
		holds := probe.KeptCount == probe.KeyCount || e.Retention > 0 && probe.KeptCount+probe.ExpiredCount == probe.KeyCount
		k.resubmittedKeyCount += probe.KeyCount
		k.observe(idempotencyKeyHolds, subject, holds)
		if probe.IsAfterRestart {
			k.observe(keySurvivesRestart, subject, holds)
		}
		if probe.IsFromOldRelease && !e.IsOldRelease {
			k.observe(upgradeKeepsKeys, subject, holds)
		}
		if probe.NewerKeyCount >= replayedKeyCount && !probe.IsFromOldRelease {
			k.observe(indexedKeyHolds, subject, holds)
		}
		if probe.ExpiredCount > 0 {
			k.observe(keyRetentionIsKept, subject, probe.Age >= e.Retention)
		}
		if e.Retention > 0 && probe.Age >= e.Retention && probe.ExpiredCount < probe.KeyCount {
			k.observe(keyLastsWithRecord, subject, holds)
		}
	}
}
