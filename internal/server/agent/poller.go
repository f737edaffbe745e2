package agent

import (
	"context"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

const (
	// The interval grows between these bounds with the time since any file has changed, until that is idleDelay.
	minPollInterval = time.Millisecond
	maxPollInterval = 10 * time.Millisecond
	// idlePollInterval bounds the time interval of a commit to an idle file.
	idlePollInterval = 50 * time.Millisecond
	// captureInterval gathers the commits of a busy file, whose times the polls have noted.
	captureInterval = 10 * time.Millisecond
)

type polledFile struct {
	reader    *walreader.Reader
	wake      contextutil.Signal
	wakeTime  time.Time
	needsWake bool
}

// poller reads the mapped wal-index of every file that is in use, from one goroutine.
type poller struct {
	watcher *walreader.Watcher
	// activation interrupts an idle interval.
	activation contextutil.Signal

	mutex      sync.Mutex
	files      map[*polledFile]bool
	changeTime time.Time
}

// add has no effect on a file that is polled already.
func (p *poller) add(file *polledFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.files[file] {
		p.files[file], p.changeTime = true, time.Now()
		p.activation.Notify()
	}
}

func (p *poller) remove(file *polledFile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delete(p.files, file); file.needsWake {
		file.needsWake = false
		file.wake.Notify()
	}
}

func (p *poller) run(ctx context.Context) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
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
		timer.Reset(p.pollFiles(now))
	}
}

// pollFiles returns the delay before the next poll.
func (p *poller) pollFiles(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for file := range p.files {
		activity := file.reader.Poll(now)
		if activity != walreader.Idle {
			file.needsWake, p.changeTime = true, now
		}
		if file.needsWake && (activity == walreader.Blocking || now.Sub(file.wakeTime) >= captureInterval) {
			file.needsWake, file.wakeTime = false, now
			file.wake.Notify()
		}
	}
	if quietDuration := now.Sub(p.changeTime); quietDuration < idleDelay {
		return min(max(quietDuration/2, minPollInterval), maxPollInterval)
	}
	return idlePollInterval
}
