package world

import (
	"slices"
	"time"
)

// timeSlice is how long a task can keep the core while other work waits, as under the Go scheduler.
const timeSlice = 10 * time.Millisecond

// CPU is the one core of a machine. It outlives the machine's processes.
type CPU struct {
	// Slowdown multiplies the cost of all work. 0 makes work free.
	Slowdown int
}

// cpuQueue serves the work of one process in FIFO order.
type cpuQueue struct {
	jobs   []cpuJob
	isBusy bool
	// debt is the cost of work that could not wait. The next job pays it.
	debt time.Duration
	// resumedTask is running because its job has just ended. It has held the core since sliceStart.
	resumedTask *task
	sliceStart  time.Duration
}

type cpuJob struct {
	cost time.Duration
	// Exactly one of task and callback is set.
	task     *task
	callback func()
	// continuesSlice says that the job follows the previous one of its task without a preemption.
	continuesSlice bool
}

func (p *Process) scaleCost(cost time.Duration) time.Duration {
	if p.CPU == nil || !p.IsAlive() {
		return 0
	}
	return cost * time.Duration(p.CPU.Slowdown)
}

// ConsumeCPU suspends the calling task until the core has done work of cost.
func (p *Process) ConsumeCPU(cost time.Duration) {
	if cost = p.scaleCost(cost); cost == 0 {
		return
	}
	q, current := &p.cpuQueue, p.world.getCurrentTask()
	if q.resumedTask == current && p.world.elapsed-q.sliceStart < timeSlice {
		q.jobs = slices.Insert(q.jobs, 0, cpuJob{cost: cost, task: current, continuesSlice: true})
	} else {
		p.queueCPUJob(cpuJob{cost: cost, task: current})
	}
	current.suspend(nil)
}

// RunOnCPU calls callback once the core has done work of cost. If work is free, that is before it returns.
func (p *Process) RunOnCPU(cost time.Duration, callback func()) {
	if cost = p.scaleCost(cost); cost == 0 {
		callback()
	} else {
		p.queueCPUJob(cpuJob{cost: cost, callback: callback})
	}
}

// ChargeCPU adds cost to the next job of the core, for work in a function that must not block.
func (p *Process) ChargeCPU(cost time.Duration) { p.cpuQueue.debt += p.scaleCost(cost) }

func (p *Process) queueCPUJob(job cpuJob) {
	p.cpuQueue.jobs = append(p.cpuQueue.jobs, job)
	if !p.cpuQueue.isBusy {
		p.startCPUJob()
	}
}

func (p *Process) startCPUJob() {
	q := &p.cpuQueue
	if q.isBusy = len(q.jobs) > 0; !q.isBusy {
		return
	}
	job := q.jobs[0]
	q.jobs = q.jobs[1:]
	if !job.continuesSlice {
		q.sliceStart = p.world.elapsed
	}
	p.AfterFunc(job.cost+q.debt, func() {
		if q.resumedTask = job.task; job.task != nil {
			job.task.wakeup.callback()
		} else {
			job.callback()
		}
		q.resumedTask = nil
		p.startCPUJob()
	})
	q.debt = 0
}
