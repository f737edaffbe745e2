package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

const (
	// A file is read every activePollInterval until it has not changed for activeDuration.
	activePollInterval = time.Millisecond
	activeDuration     = 200 * time.Millisecond
	// The other files are read at an interval that grows with their number, which bounds the cost of idle files.
	minIdlePollInterval     = 10 * time.Millisecond
	maxIdlePollInterval     = 100 * time.Millisecond
	idlePollIntervalPerFile = 25 * time.Microsecond
	// captureInterval gathers the commits of a busy file, whose times the polls have noted.
	captureInterval = 10 * time.Millisecond
)

type polledFile struct {
	reader               *walreader.Reader
	wake                 contextutil.Signal
	changeTime, wakeTime time.Time
	isActive, needsWake  bool
}

// poller reads the mapped wal-index of every file from one goroutine.
type poller struct {
	watcher *walreader.Watcher
	// activation interrupts an idle interval.
	activation contextutil.Signal

	mutex         sync.Mutex
	files, active []*polledFile
}

func (p *poller) add(file *polledFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files = append(p.files, file)
}

func (p *poller) remove(file *polledFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isRemoved := func(candidate *polledFile) bool { return candidate == file }
	p.files, p.active = slices.DeleteFunc(p.files, isRemoved), slices.DeleteFunc(p.active, isRemoved)
}

// activate is for a change that the file's own goroutine has found.
func (p *poller) activate(file *polledFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.active) == 0 {
		p.activation.Notify()
	}
	p.activateLocked(file, time.Now())
}

func (p *poller) activateLocked(file *polledFile, now time.Time) {
	if file.changeTime = now; !file.isActive {
		file.isActive, p.active = true, append(p.active, file)
	}
}

func (p *poller) run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for sweepTime := (time.Time{}); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-p.activation:
		case <-timer.C:
		}
		now := time.Now()
		if err := p.watcher.ReadEvents(); err != nil {
			return err
		}
		isSweep := !now.Before(sweepTime)
		idleInterval, hasActive := p.pollFiles(now, isSweep)
		if isSweep {
			sweepTime = now.Add(idleInterval)
		}
		if hasActive {
			timer.Reset(activePollInterval)
		} else {
			timer.Reset(sweepTime.Sub(now))
		}
	}
}

func (p *poller) pollFiles(now time.Time, isSweep bool) (idleInterval time.Duration, hasActive bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	files := p.active
	if isSweep {
		files = p.files
	}
	for _, file := range files {
		activity := file.reader.Poll(now)
		if activity != walreader.Idle {
			file.needsWake = true
			p.activateLocked(file, now)
		}
		if file.needsWake && (activity == walreader.Blocking || now.Sub(file.wakeTime) >= captureInterval) {
			file.needsWake, file.wakeTime = false, now
			file.wake.Notify()
		}
	}
	p.active = slices.DeleteFunc(p.active, func(file *polledFile) bool {
		file.isActive = now.Sub(file.changeTime) < activeDuration
		return !file.isActive
	})
	return min(max(time.Duration(len(p.files))*idlePollIntervalPerFile, minIdlePollInterval), maxIdlePollInterval), len(p.active) > 0
}
