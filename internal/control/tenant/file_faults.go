package tenant

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/log/logfile"
)

const (
	// A tenant's files count as damaged once they have failed to open rebuildFailureCount times, over rebuildAfter.
	rebuildFailureCount = 2
	rebuildAfter        = 2 * time.Second
	// The node cannot serve a tenant whose files have failed for faultAfter, and in an attempt to rebuild them.
	faultAfter = 15 * time.Second
	// fileFailureLifetime exceeds the time between two attempts to load a tenant.
	fileFailureLifetime = 2 * maxCleanupDelay
)

// fileFailures tracks the tenants whose attempts to load or open keep failing in the local file system.
type fileFailures struct {
	mutex    sync.Mutex
	byTenant map[chain.TenantID]fileFailure
}

type fileFailure struct {
	firstTime, lastTime time.Time
	count               int
	err                 error
}

// isFileError reports whether err comes from the local file system, and not from a limit of the process or the backup.
func isFileError(err error) bool {
	_, isPathError := errors.AsType[*fs.PathError](err)
	_, isLinkError := errors.AsType[*os.LinkError](err)
	_, isSystemError := errors.AsType[syscall.Errno](err)
	return (isPathError || isLinkError) && isSystemError && !logfile.IsResourceShortage(err) && !failure.IsDamage(err)
}

// markNewFileError takes the result of preparing a new tenant's files, which has had no effect on the store.
// After a file error, placement avoids this node and the entry node tries another.
func (h *host) markNewFileError(err error) error {
	if !isFileError(err) || failure.CodeOf(err) != failure.Internal {
		return err
	}
	h.OnNewFileError()
	return failure.Errorf(failure.Unavailable, "node %s cannot create the tenant's files: %w", h.Config.NodeID, err)
}

// recordAttempt takes the result of loading the tenant id, or of opening its database.
func (f *fileFailures) recordAttempt(id chain.TenantID, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !isFileError(err) {
		delete(f.byTenant, id)
		return
	}
	if f.byTenant == nil {
		f.byTenant = map[chain.TenantID]fileFailure{}
	}
	failed := f.byTenant[id]
	if time.Since(failed.lastTime) > fileFailureLifetime {
		failed = fileFailure{firstTime: time.Now()}
	}
	failed.lastTime, failed.count, failed.err = time.Now(), failed.count+1, err
	f.byTenant[id] = failed
}

// needsRebuild reports whether the files of the tenant id should be replaced, which cannot help on a full disk.
func (f *fileFailures) needsRebuild(id chain.TenantID) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	failed := f.byTenant[id]
	return failed.count >= rebuildFailureCount && failed.lastTime.Sub(failed.firstTime) >= rebuildAfter && !logfile.IsNoSpace(failed.err)
}

// FindFileFault returns an error if the local file system has kept a tenant of this node from serving for faultAfter.
func (m *Manager) FindFileFault() error {
	failures := &m.host.fileFailures
	failures.mutex.Lock()
	defer failures.mutex.Unlock()
	for id, failed := range failures.byTenant {
		if time.Since(failed.lastTime) > fileFailureLifetime {
			delete(failures.byTenant, id)
		} else if failed.count > rebuildFailureCount && failed.lastTime.Sub(failed.firstTime) >= faultAfter {
			// The path would show the tenant's id on an unauthenticated route.
			return fmt.Errorf("a tenant cannot be served, because its local files have failed for %s", faultAfter)
		}
	}
	return nil
}
