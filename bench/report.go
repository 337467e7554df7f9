package main

import (
	"math"
	"slices"
)

type report struct {
	System             string             `json:"system"`
	Concurrency        int                `json:"concurrency"`
	Seconds            float64            `json:"seconds"`
	CallsPerSecond     float64            `json:"calls_per_second"`
	CPUMicrosPerCall   float64            `json:"cpu_us_per_call"`
	CPUMicrosByRole    map[string]float64 `json:"cpu_us_by_role"`
	CallsPerCoreSecond float64            `json:"calls_per_core_second"`
	CoresUsed          float64            `json:"cores_used"`
	P50Millis          float64            `json:"p50_ms"`
	P99Millis          float64            `json:"p99_ms"`
	Calls              int64              `json:"calls"`
	Effects            int64              `json:"effects"`
}

// buildReport leaves Calls and Effects to its caller. measured must have a latency.
func buildReport(cfg config, measured measurement) report {
	latencies := slices.Sorted(slices.Values(measured.latencies))
	completed, seconds := float64(len(latencies)), measured.seconds
	byRole := map[string]float64{}
	var total float64
	for role, after := range measured.cpuAfter {
		used := after - measured.cpuBefore[role]
		byRole[role] = roundNumber(used/completed, 1)
		total += used
	}
	return report{
		System:             cfg.system,
		Concurrency:        cfg.concurrency,
		Seconds:            roundNumber(seconds, 1),
		CallsPerSecond:     roundNumber(completed/seconds, 0),
		CPUMicrosPerCall:   roundNumber(total/completed, 1),
		CPUMicrosByRole:    byRole,
		CallsPerCoreSecond: roundNumber(completed/total*1e6, 0),
		CoresUsed:          roundNumber(total/1e6/seconds, 2),
		P50Millis:          roundNumber(latencies[len(latencies)/2].Seconds()*1e3, 3),
		P99Millis:          roundNumber(latencies[len(latencies)*99/100].Seconds()*1e3, 3),
	}
}

func roundNumber(value float64, digits int) float64 {
	return math.Round(value*math.Pow10(digits)) / math.Pow10(digits)
}
