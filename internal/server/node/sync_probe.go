package node

import (
	"path/filepath"
	"time"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	syncProbeFileName = "sync-probe"
	syncProbeBytes    = 4096
)

// measureSyncLatency uses a file of its own, because the log of a node without tenants is never synced.
func (n *node) measureSyncLatency() time.Duration {
	path, startTime := filepath.Join(n.config.DataDir, syncProbeFileName), time.Now()
	if vfs.WriteFile(n.files, path, make([]byte, syncProbeBytes)) == nil {
		_ = n.files.Sync(path) // Admission and the log deal with a disk that is full or fails.
	}
	return time.Since(startTime)
}
