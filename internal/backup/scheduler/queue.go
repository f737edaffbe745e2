// Package scheduler shares a node's CPU, memory and bandwidth among background jobs.
//
// A Planner decides when each of one tenant's jobs runs, and submits it to the node's Pool.
// A Queue bounds the number of running jobs of one kind, and so their memory. A
// Budget bounds the CPU and bandwidth of all jobs in small units, so a long job
// delays another by one unit at a time.
package scheduler

import "sync"

const (
	// fullWeight is the weight of a job whose input has fullInputBytes or more, or an unknown size.
	fullWeight     = 16
	fullInputBytes = 32 << 20
)

// Queue runs jobs in submission order with bounded total weight. An empty Queue has no goroutine.
type Queue struct {
	mutex        sync.Mutex
	freeWeight   int64
	runningCount int
	waiting      []queuedJob
}

type queuedJob struct {
	measureInputBytes func() int64
	run               func()
}

func (j queuedJob) computeWeight() int64 {
	if j.measureInputBytes == nil {
		return fullWeight
	}
	return min(max(j.measureInputBytes()-1, 0)/(fullInputBytes/fullWeight)+1, fullWeight)
}

// NewQueue returns a Queue that runs at most concurrency jobs of fullWeight at once.
func NewQueue(concurrency int) *Queue { return &Queue{freeWeight: int64(concurrency) * fullWeight} }

// Submit adds run without blocking. Unless measureInputBytes is nil, its result at the job's start sets the job's weight:
// the time of a small job is that of its round trips, so more of them must run at once. It must not call the Queue.
func (q *Queue) Submit(measureInputBytes func() int64, run func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, queuedJob{measureInputBytes, run})
	q.startJobsLocked()
}

func (q *Queue) startJobsLocked() {
	for len(q.waiting) > 0 && q.freeWeight > 0 {
		job := q.waiting[0]
		weight := job.computeWeight()
		if weight > q.freeWeight {
			return
		}
		q.waiting[0], q.waiting = queuedJob{}, q.waiting[1:]
		q.freeWeight, q.runningCount = q.freeWeight-weight, q.runningCount+1
		go func() {
			job.run()
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.freeWeight, q.runningCount = q.freeWeight+weight, q.runningCount-1
			q.startJobsLocked()
		}()
	}
}

// CountJobs returns the numbers of running and waiting jobs.
func (q *Queue) CountJobs() (running, waiting int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.runningCount, len(q.waiting)
}
