// Package scheduler shares a node's CPU, memory and bandwidth among background jobs.
//
// A Planner decides when each of one tenant's jobs runs, and submits it to the node's Pool.
// A Queue bounds the number of running jobs of one kind, and so their memory. A
// Budget bounds the CPU and bandwidth of all jobs in small units, so a long job
// delays another by one unit at a time.
package scheduler

import "sync"

// Queue runs jobs in submission order with bounded concurrency. An empty Queue has no goroutine.
type Queue struct {
	mutex        sync.Mutex
	concurrency  int
	runningCount int
	waiting      []func()
}

// NewQueue returns a Queue that runs at most concurrency jobs at once.
func NewQueue(concurrency int) *Queue { return &Queue{concurrency: concurrency} }

// Submit adds job without blocking.
func (q *Queue) Submit(job func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.runningCount == q.concurrency {
		q.waiting = append(q.waiting, job)
		return
	}
	q.runningCount++
	go func() {
		for ; job != nil; job = q.takeNextJob() {
			job()
		}
	}()
}

func (q *Queue) takeNextJob() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.runningCount--
		return nil
	}
	job := q.waiting[0]
	q.waiting[0], q.waiting = nil, q.waiting[1:]
	return job
}

// CountJobs returns the numbers of running and waiting jobs.
func (q *Queue) CountJobs() (running, waiting int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.runningCount, len(q.waiting)
}
