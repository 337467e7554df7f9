package main

import (
	"net/http"
	"slices"
	"sync"
	"time"
)

// provider is the outside system, which records when each request arrives.
type provider struct {
	mutex sync.Mutex
	times []time.Time
	// firstTimes has the first arrival of each name.
	firstTimes map[string]time.Time
}

func (p *provider) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	now, name := time.Now(), request.FormValue("name")
	if p.times = append(p.times, now); p.firstTimes[name].IsZero() {
		p.firstTimes[name] = now
	}
	p.mutex.Unlock()
	time.Sleep(*providerLatency)
}

func (p *provider) getFirstTime(name string) time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.firstTimes[name]
}

func (p *provider) countRequests(start time.Time, duration time.Duration) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	first, _ := slices.BinarySearchFunc(p.times, start, time.Time.Compare)
	end, _ := slices.BinarySearchFunc(p.times, start.Add(duration), time.Time.Compare)
	return end - first
}

// rateFigures describes the requests in all sliding windows of one second.
type rateFigures struct {
	Min  int     `json:"min"`
	Mean float64 `json:"mean"`
	Max  int     `json:"max"`
}

// measureRate covers the windows that start from start on, and have ended by now.
func (p *provider) measureRate(start time.Time) rateFigures {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	first, _ := slices.BinarySearchFunc(p.times, start, time.Time.Compare)
	figures := rateFigures{Min: len(p.times), Mean: float64(len(p.times)-first) / now.Sub(start).Seconds()}
	for index := first; index < len(p.times); index++ {
		windowEnd := p.times[index].Add(time.Second)
		end, _ := slices.BinarySearchFunc(p.times, windowEnd, time.Time.Compare)
		if figures.Max = max(figures.Max, end-index); windowEnd.Before(now) {
			figures.Min = min(figures.Min, end-index-1) // That window starts just after the request.
		}
	}
	return figures
}
