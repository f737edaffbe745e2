package localcopy

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// ErasePurged deletes whatever is retired of the tenant, also what only an operator would remove otherwise.
// tombstone is the evidence. It fails while files or log records are not retired yet.
func (c *Copy) ErasePurged(tombstone *catalog.Verified) error {
	if m := tombstone.Manifest; m.Tenant != c.id || !m.IsPurged() {
		return fmt.Errorf("the manifest of tenant %s does not record a purge of tenant %s", m.Tenant, c.id)
	}
	if !c.IsAbsent() || c.HasDirectory() {
		return fmt.Errorf("%s is not retired yet", c.GetDirectory())
	}
	c.disk.Collector.dropLog(c.id, c.disk.Collector.getLogToken(c.id))
	c.disk.retiredMutex.Lock()
	defer c.disk.retiredMutex.Unlock()
	files := c.options.FS
	paths, err := listPaths(files, c.options.Config.DataDir, retiredDirectory, salvagedDirectory)
	for _, path := range paths {
		if id, isValid := parseTenantID(path); isValid && id == c.id {
			err = errors.Join(err, files.RemoveAll(path))
		}
	}
	for _, name := range []string{".", TenantsDirectory, TemporaryDirectory, retiredDirectory, salvagedDirectory} {
		err = errors.Join(err, vfs.SyncRemovals(files, filepath.Join(c.options.Config.DataDir, name)))
	}
	return err
}

// HasDirectory is false only if the file system states that GetDirectory does not exist.
func (c *Copy) HasDirectory() bool {
	_, err := c.options.FS.Stat(c.GetDirectory())
	return !errors.Is(err, fs.ErrNotExist)
}
