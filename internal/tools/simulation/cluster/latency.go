package cluster

import (
	"math/rand/v2"
	"path"
	"runtime"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/tools/simulation/replay"
)

// One call in delayedCallPeriod that is no fsync waits too, for a time that is shorter by that factor.
const delayedCallPeriod = 8

// SetMaxSyncDuration lets each later fsync on m take up to limit. It has no effect unless replay.IsEnabled.
func (m *Machine) SetMaxSyncDuration(limit time.Duration) { m.maxSyncDuration.Store(int64(limit)) }

// StallFiles delays the calls on the files of m that have name, until resume is called.
// It has no effect unless replay.IsEnabled.
func (m *Machine) StallFiles(name string) (resume func()) {
	stall, _ := m.fileStalls.LoadOrStore(name, &gate{})
	return stall.(*gate).close()
}

// delayFileCall waits for the duration of call and of a pause. It fails if p is killed meanwhile.
func (p *process) delayFileCall(call memfs.Call) error {
	// The caller may hold a mutex, and time in an ordinary bubble stops while any goroutine waits for one.
	if !replay.IsEnabled {
		if rand.IntN(4) == 0 {
			runtime.Gosched()
		}
		return nil
	}
	if limit := time.Duration(p.machine.maxSyncDuration.Load()); limit > 0 && call.Operation == memfs.Sync {
		contextutil.Sleep(p.lifetime, rand.N(limit))
	} else if limit > 0 && rand.IntN(delayedCallPeriod) == 0 {
		contextutil.Sleep(p.lifetime, rand.N(limit)/delayedCallPeriod)
	}
	if stall, found := p.machine.fileStalls.Load(path.Base(call.Path)); found && call.Operation.IsMutation() {
		_ = stall.(*gate).waitUntilOpen(p.lifetime) // The next wait has the same error.
	}
	if p.machine.paused.waitUntilOpen(p.lifetime) != nil {
		return memfs.ErrKilled
	}
	return nil
}
