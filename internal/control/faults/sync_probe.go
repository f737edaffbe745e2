package faults

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/logfile"
)

const (
	syncProbeFileName = "sync-probe"
	syncProbeBytes    = 4096
	syncProbeInterval = 2 * time.Second
	// After an error the probe is repeated sooner. The disk has failed after maxSyncProbeErrors in a row.
	syncProbeRetryInterval = 500 * time.Millisecond
	maxSyncProbeErrors     = 5
)

// syncProbe tests the disk with a file of its own, because the log of an idle node is never synced.
type syncProbe struct {
	mutex sync.Mutex
	state syncProbeState
}

type syncProbeState struct {
	// startTime is that of the running probe, or zero.
	startTime time.Time
	latency   time.Duration
	// err is the last of errorCount consecutive errors.
	err        error
	errorCount int
}

func (p *syncProbe) getState() syncProbeState {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.state
}

func (p *syncProbe) setState(state syncProbeState) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.state = state
}

// getLatency returns the duration of the last probe, or of the running one if that is longer.
func (p *syncProbe) getLatency() time.Duration {
	state := p.getState()
	if state.startTime.IsZero() {
		return state.latency
	}
	return max(state.latency, time.Since(state.startTime))
}

func (p *syncProbe) runProbes(ctx context.Context, files vfs.FS, dataDirectory string) {
	path := filepath.Join(dataDirectory, syncProbeFileName)
	for delay := syncProbeInterval; contextutil.Sleep(ctx, delay); {
		state := p.getState()
		state.startTime = time.Now()
		p.setState(state)
		err := vfs.WriteFile(files, path, make([]byte, syncProbeBytes))
		if err == nil {
			err = files.Sync(path)
		}
		next := syncProbeState{latency: time.Since(state.startTime)}
		// A full disk still serves reads, and wrong permissions of this file harm no other.
		isDiskError := err != nil && !logfile.IsNoSpace(err) && !logfile.IsResourceShortage(err) && !errors.Is(err, fs.ErrPermission)
		if delay = syncProbeInterval; isDiskError {
			next.err, next.errorCount, delay = err, state.errorCount+1, syncProbeRetryInterval
		}
		p.setState(next)
	}
}
