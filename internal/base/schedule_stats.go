package base

import "time"

// ScheduleStats describes one declared schedule.
type ScheduleStats struct {
	Name     string `json:"name"`
	Cron     string `json:"cron"`
	TimeZone string `json:"time_zone"`
	Method   string `json:"method"`
	// Owner is the instance that fires the ticks according to this instance's directory.
	Owner string `json:"owner"`
	// IsOnEveryInstance says that each instance is the owner of its own ticks.
	IsOnEveryInstance bool `json:"every_instance,omitzero"`
	// IsFiring says that this instance fires them now. The remaining fields are set only then.
	IsFiring bool `json:"firing"`
	// LastTickAt and LastCall describe the latest tick that this instance has fired.
	LastTickAt time.Time `json:"last_tick_at,omitzero"`
	LastCall   CallID    `json:"last_call,omitzero"`
	NextTickAt time.Time `json:"next_tick_at,omitzero"`
}
