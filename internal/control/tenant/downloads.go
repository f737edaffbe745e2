package tenant

import (
	"context"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// downloadSet has the running downloads, whose files outlast their tenant's stay on the node. The zero value is empty.
type downloadSet struct{ running sync.Map }

type download struct {
	tenant chain.TenantID
	cancel context.CancelFunc
	ended  chan struct{}
}

// openFile calls open, and closes its file once ctx ends or endDownloadsOf is called for tenant.
func (s *downloadSet) openFile(ctx context.Context, tenant chain.TenantID, open func(context.Context) (vfs.File, error)) (vfs.File, error) {
	ctx, cancel := context.WithCancel(ctx)
	started := &download{tenant, cancel, make(chan struct{})}
	s.running.Store(started, nil)
	end := func() {
		cancel()
		s.running.Delete(started)
		close(started.ended)
	}
	file, err := open(ctx)
	if err != nil {
		end()
		return nil, err
	}
	closeFile := sync.OnceValue(func() error {
		defer end()
		return file.Close()
	})
	context.AfterFunc(ctx, func() { _ = closeFile() })
	return downloadFile{file, closeFile}, nil
}

// endDownloadsOf returns once no download has a file of tenant.
func (s *downloadSet) endDownloadsOf(ctx context.Context, tenant chain.TenantID) error {
	for key := range s.running.Range {
		if running, _ := key.(*download); running.tenant == tenant {
			if running.cancel(); !contextutil.WaitForEvent(ctx, running.ended) {
				return ctx.Err()
			}
		}
	}
	return nil
}

type downloadFile struct {
	vfs.File
	closeFile func() error
}

func (f downloadFile) Close() error { return f.closeFile() }
