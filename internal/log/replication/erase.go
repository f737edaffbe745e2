package replication

import (
	"context"
	"errors"
	"fmt"
	"os"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// RotateCopies lets each replica copy discard all its present frames once they are released and compacted.
func (s *Service) RotateCopies() (err error) {
	for _, r := range s.listReplicas() {
		err = errors.Join(err, r.rotateFile())
	}
	return err
}

// rotateFile also has the copy of a sealed epoch check its pieces again.
func (r *replica) rotateFile() error {
	defer r.workReady.Notify()
	if file := r.storage.file.Load(); file != nil {
		if _, err := file.Rotate(); err != nil && !errors.Is(err, os.ErrClosed) {
			return fmt.Errorf("rotate the copy of %s: %w", r.log, err)
		}
	}
	return nil
}

// RotateCopiesOf is RotateCopies for the copies that hold a record of tenant.
// It returns one such file for each node whose compaction those copies wait for.
func (s *Service) RotateCopiesOf(ctx context.Context, tenant chain.TenantID) (pathsByOwner map[string]string, _ error) {
	pathsByOwner = map[string]string{}
	for _, r := range s.listReplicas() {
		path, err := nodelog.FindRecordFile(ctx, s.options.FS, r.storage.directory, tenant)
		if path != "" {
			pathsByOwner[r.log.Stream.Node], err = path, r.rotateFile()
		}
		if err != nil {
			return nil, err
		}
	}
	return pathsByOwner, vfs.SyncRemovals(s.options.FS, s.getReplicasDirectory())
}

// EraseQuarantinedRecords overwrites the records of a purged tenant in the quarantine. The other tenants' stay.
func (s *Service) EraseQuarantinedRecords(ctx context.Context, tenant chain.TenantID) error {
	s.erasureLock.Lock()
	defer s.erasureLock.Unlock()
	for previous := ""; ; {
		path, err := nodelog.FindRecordFile(ctx, s.options.FS, s.getQuarantineDirectory(), tenant)
		if path == "" {
			return err
		}
		if path == previous {
			return fmt.Errorf("%s is damaged before a record of the tenant, and may hold other tenants' only commits; remove it by hand", path)
		}
		if err := logfile.EraseFrames(s.options.FS, path, func(payload []byte) bool { return nodelog.IsRecordOf(tenant, payload) }); err != nil {
			return err
		}
		previous = path
	}
}
