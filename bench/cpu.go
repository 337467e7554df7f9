package main

import (
	"bytes"
	"os"
	"strconv"
	"strings"
)

// microsPerTick is the unit of the CPU times in /proc/PID/stat (USER_HZ = 100).
const microsPerTick = 10_000

// readCPUMicros returns the user and system CPU time of each role's process
// trees, including children that have exited.
func readCPUMicros(cfg config) (map[string]float64, error) {
	roles := map[string]string{strconv.Itoa(os.Getpid()): "caller", strconv.Itoa(cfg.calleePID): "callee"}
	for pid := range strings.FieldsSeq(cfg.serverPIDs) {
		roles[pid] = "server"
	}
	parents, ticks, err := readProcessTable()
	if err != nil {
		return nil, err
	}
	micros := map[string]float64{}
	for pid, count := range ticks {
		for ancestor := pid; ancestor != ""; ancestor = parents[ancestor] {
			if role, ok := roles[ancestor]; ok {
				micros[role] += count * microsPerTick
				break
			}
		}
	}
	return micros, nil
}

// readProcessTable returns the parent and the CPU ticks of each process, by process ID.
func readProcessTable() (parents map[string]string, ticks map[string]float64, err error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, nil, err
	}
	parents, ticks = map[string]string{}, map[string]float64{}
	for _, entry := range entries {
		pid := entry.Name()
		if _, err := strconv.Atoi(pid); err != nil {
			continue
		}
		stat, err := os.ReadFile("/proc/" + pid + "/stat")
		if err != nil {
			continue // The process has exited.
		}
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		parents[pid] = fields[1]
		for _, field := range fields[11:15] { // utime, stime, cutime, cstime
			value, err := strconv.ParseFloat(field, 64)
			if err != nil {
				return nil, nil, err
			}
			ticks[pid] += value
		}
	}
	return parents, ticks, nil
}
