package scheduler

import (
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/task"
)

// Cost selects the concurrency of a job's queue.
type Cost int

const (
	// CostMetadata is a few small requests.
	CostMetadata Cost = iota
	// CostSegment is the memory and time of one segment.
	CostSegment
	// CostDatabase is bounded memory, and time that grows with the database.
	CostDatabase
)

const (
	metadataConcurrency = 16
	minDataConcurrency  = 2
	// MaxDataConcurrency is the most data jobs of one kind that run at once for small databases, each of fullWeight.
	MaxDataConcurrency = 4
	// largeDatabaseBytes is the size from which CostDatabase jobs use a separate
	// queue, so that they do not delay the jobs of small databases.
	largeDatabaseBytes = 256 << 20
)

type queueKey struct {
	jobName string
	isLarge bool
}

// Pool holds a node's queues: one for each kind of job, so that no kind can starve another.
type Pool struct {
	dataConcurrency int
	isRunning       atomic.Bool
	runner          atomic.Pointer[task.Runner]

	mutex  sync.Mutex
	queues map[queueKey]*Queue
}

// NewPool returns a stopped Pool for workerCount cores.
func NewPool(workerCount int) *Pool {
	return &Pool{
		dataConcurrency: min(max(workerCount, minDataConcurrency), MaxDataConcurrency),
		queues:          map[queueKey]*Queue{},
	}
}

// SetRunning decides whether planners submit jobs. A planner notices a start at its next Wake.
func (p *Pool) SetRunning(isRunning bool) { p.isRunning.Store(isRunning) }

// SetRunner lets runner, which may be nil, pause the jobs by name.
func (p *Pool) SetRunner(runner *task.Runner) { p.runner.Store(runner) }

// CountWaitingJobs returns the number of jobs that are due and have no worker yet.
func (p *Pool) CountWaitingJobs() (waitingCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, queue := range p.queues {
		_, waiting := queue.CountJobs()
		waitingCount += waiting
	}
	return waitingCount
}

func (p *Pool) selectQueue(job *Job, databaseBytes int64) *Queue {
	key := queueKey{jobName: job.name, isLarge: job.cost == CostDatabase && databaseBytes >= largeDatabaseBytes}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queues[key] == nil {
		concurrency := p.dataConcurrency
		if job.cost == CostMetadata {
			concurrency = metadataConcurrency
		} else if key.isLarge {
			concurrency = minDataConcurrency
		}
		p.queues[key] = NewQueue(concurrency)
	}
	return p.queues[key]
}
