package follow

import (
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// RemoveCopyOf removes an unfinished initial copy that may be of the purged tenant of tombstone.
// It keeps one whose agent has called since the deletion, which is for the next tenant of that name.
func (s *Service) RemoveCopyOf(tombstone *manifest.Manifest) error {
	for _, c := range s.listCopies() {
		if c.name != tombstone.Name {
			continue
		}
		c.fileLock.Lock()
		if state := c.getState(); !state.isEnded && (state.epoch == 0 || state.lastContact <= tombstone.DeletedAt) {
			c.end()
		}
		c.fileLock.Unlock()
	}
	return vfs.SyncRemovals(s.options.FS, filepath.Join(s.options.Config.DataDir, copyDirectory))
}
