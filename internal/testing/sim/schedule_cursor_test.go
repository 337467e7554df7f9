package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

var closeBooks = callkernel.NewMethod[callkernel.Tick, int]("ledger", "close")

// scheduleScript is one instance whose releases declare a schedule, unless that has no Cron.
type scheduleScript struct {
	*simulation
	t        *testing.T
	instance *cluster.Instance
	schedule callkernel.Schedule
}

// runScheduleScript runs steps from midnight on, with the instance stopped.
func runScheduleScript(t *testing.T, seed uint64, schedule callkernel.Schedule, steps func(s *scheduleScript)) {
	scenario := Scenario{run: func(simulated *simulation) error {
		s := &scheduleScript{simulation: simulated, t: t, schedule: schedule}
		s.schedule.Name = "books"
		s.instance = s.AddInstance("ledger-1", "ledger", cluster.Application{StartKernel: s.startKernel})
		steps(s)
		return nil
	}}
	require.Empty(t, scenario.runOnce(seed, nil).Failure, "seed %d", seed)
}

func (s *scheduleScript) startKernel(process *cluster.Process) error {
	k := process.Kernel
	closeBooks.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, tick callkernel.Tick) (int, error) {
		_, err := tx.ExecContext(ctx, `INSERT INTO ticks VALUES (?)`, tick.Time.UTC().Format("02 15:04"))
		return 0, err
	})
	if s.schedule.Cron != "" {
		callkernel.DeclareSchedule(k, s.schedule, closeBooks)
	}
	if err := k.Update(process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS ticks (time TEXT)`)
		return err
	}); err != nil {
		return err
	}
	return k.Start(process.Context())
}

// restartWithClock starts the next process with a clock that is ahead by offset, and lets duration pass.
func (s *scheduleScript) restartWithClock(offset, duration time.Duration) {
	s.instance.Kill()
	s.instance.Clock.SetOffset(offset)
	s.Sleep(duration)
}

// queryTicks returns the one text that query selects.
func (s *scheduleScript) queryTicks(query string) (text string) {
	process := s.instance.Process
	require.NoError(s.t, process.Kernel.View(process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
		return tx.QueryRowContext(ctx, query).Scan(&text)
	}))
	return text
}

func (s *scheduleScript) listTicks() string {
	return s.queryTicks(`SELECT coalesce(group_concat(time, ', ' ORDER BY rowid), '') FROM ticks`)
}

func TestScheduleThatIsDeclaredAgainStartsWithNextTick(t *testing.T) {
	for _, missed := range []callkernel.MissedPolicy{callkernel.FireLatestMissed, callkernel.FireAllMissed} {
		runScheduleScript(t, 1, callkernel.Schedule{Cron: "0 3 * * *", Missed: missed, Overlap: callkernel.AllowOverlap}, func(s *scheduleScript) {
			s.Start()
			s.Sleep(12 * time.Hour)
			s.schedule.Cron = ""
			s.restartWithClock(0, 22*time.Hour)
			s.schedule.Cron = "0 3 * * *"
			s.restartWithClock(0, 24*time.Hour)
			assert.Equal(t, "01 03:00, 03 03:00", s.listTicks())
		})
	}
}

func TestScheduleResumesAfterClockWasAhead(t *testing.T) {
	const cron, offset = "*/30 * * * *", 2 * time.Hour
	for name, test := range map[string]struct {
		schedule     callkernel.Schedule
		isFirstStart bool
		expected     string
	}{
		"latest missed tick": {callkernel.Schedule{Cron: cron}, false, "01 00:30, 01 02:30, 01 01:00, 01 01:30, 01 02:00, 01 03:00"},
		"skipped ticks": {
			callkernel.Schedule{Cron: cron, Missed: callkernel.SkipMissed}, false, "01 00:30, 01 01:00, 01 01:30, 01 02:00, 01 02:30, 01 03:00",
		},
		"all missed ticks": {
			callkernel.Schedule{Cron: cron, Missed: callkernel.FireAllMissed, Overlap: callkernel.QueueOverlap}, false,
			"01 00:30, 01 01:00, 01 01:30, 01 02:00, 01 02:30, 01 03:00",
		},
		"first start": {callkernel.Schedule{Cron: cron}, true, "01 01:00, 01 01:30, 01 02:00, 01 02:30, 01 03:00"},
	} {
		t.Run(name, func(t *testing.T) {
			runScheduleScript(t, 1, test.schedule, func(s *scheduleScript) {
				if test.isFirstStart {
					s.schedule.Cron = ""
				}
				s.Start()
				s.Sleep(40 * time.Minute)
				s.schedule.Cron = cron
				s.restartWithClock(offset, 5*time.Minute)
				s.restartWithClock(0, 30*time.Minute)
				s.restartWithClock(0, 2*time.Hour)
				assert.Equal(t, test.expected, s.listTicks())
			})
		})
	}
}

func TestNoTickFiresTwiceWhateverTheClockDoes(t *testing.T) {
	for seed := range uint64(12) {
		missed := []callkernel.MissedPolicy{callkernel.FireLatestMissed, callkernel.SkipMissed, callkernel.FireAllMissed}[seed%3]
		runScheduleScript(t, seed, callkernel.Schedule{Cron: "*/5 * * * *", Missed: missed, Overlap: callkernel.AllowOverlap}, func(s *scheduleScript) {
			s.Start()
			for range 16 {
				offset := time.Duration(s.Random().Int64N(int64(4*time.Hour))) - 2*time.Hour
				s.schedule.Cron = world.DrawElement(s.Random(), "*/5 * * * *", "*/5 * * * *", "*/10 * * * *", "")
				s.restartWithClock(world.DrawElement(s.Random(), 0, offset), world.DrawLogUniform(s.Random(), time.Minute, 20*time.Minute))
				s.instance.Clock.SetOffset(world.DrawElement(s.Random(), 0, offset))
				s.Sleep(world.DrawLogUniform(s.Random(), time.Minute, 20*time.Minute))
			}
			assert.NotEmpty(t, s.listTicks())
			assert.Empty(t, s.queryTicks(`SELECT coalesce(min(time), '') FROM (SELECT time FROM ticks GROUP BY time HAVING count(*) > 1)`), "seed %d", seed)
		})
	}
}
