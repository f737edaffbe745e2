package parallel

import (
	"sync"
	"sync/atomic"
)

// Workers runs each job at once on a goroutine of its own. It reuses goroutines, because
// a new one would copy its stack several times while it grows to the depth that SQLite needs.
type Workers struct {
	jobs      chan func()
	maxIdle   int64
	idleCount atomic.Int64
	running   sync.WaitGroup
}

// NewWorkers returns Workers that keep up to maxIdle goroutines until Close.
func NewWorkers(maxIdle int64) *Workers { return &Workers{jobs: make(chan func()), maxIdle: maxIdle} }

// Start runs job in the background.
func (w *Workers) Start(job func()) {
	select {
	case w.jobs <- job:
	default:
		w.running.Go(func() { w.runJobs(&job) })
	}
}

// runJobs clears each job, so that an idle goroutine does not keep its memory.
func (w *Workers) runJobs(job *func()) {
	for *job != nil {
		(*job)()
		if *job = nil; w.idleCount.Add(1) <= w.maxIdle {
			*job = <-w.jobs
		}
		w.idleCount.Add(-1)
	}
}

// Close waits for the running jobs. No call of Start may follow or run concurrently.
func (w *Workers) Close() {
	close(w.jobs)
	w.running.Wait()
}
