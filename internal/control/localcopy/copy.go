package localcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// Files in a tenant's directory, beside its page store.
const (
	// creationMarker holds a new tenant's name until its manifest exists.
	creationMarker = "creating"
	// standbyMarker exists while the files follow another node's tenant.
	standbyMarker = "standby"
	// shareFile is in the directory of a fork that an owner token made. It holds the id of
	// the tenant whose share of the node the fork uses, so that forking gains no resources.
	shareFile = "share"
)

// Copy is what this node stores of one tenant: its directory and its log records.
// The caller orders the calls that open, install or retire it.
type Copy struct {
	disk    *Disk
	options *Options
	id      chain.TenantID
	files   openFiles
}

// GetDirectory returns the directory of the files that are not retired.
func (c *Copy) GetDirectory() string {
	return filepath.Join(c.options.Config.DataDir, TenantsDirectory, c.id.String())
}

func (c *Copy) getPath(name string) string { return filepath.Join(c.GetDirectory(), name) }

func (c *Copy) getLog() *nodelog.TenantLog { return c.options.Log.OpenTenant(c.id) }

// OpenCheckpoint opens the files at their checkpoint, for reading.
func (c *Copy) OpenCheckpoint() (*pagestore.Store, error) { return c.openDirectory(c.GetDirectory()) }

func (c *Copy) openDirectory(directory string) (*pagestore.Store, error) {
	return pagestore.Open(directory, pagestore.Options{
		FS: c.options.FS, Budget: c.options.PageBudget, OpenBase: c.openStoredBase, DiscardsFetchedPages: true,
	})
}

// CreateDirectory creates the tenant's directory durably, unless it exists.
func (c *Copy) CreateDirectory() error { return vfs.CreateDirectory(c.options.FS, c.GetDirectory()) }

// MeasureDatabase returns the size in bytes of the database file, without its absent pages.
func (c *Copy) MeasureDatabase(pageSize int) (int64, error) {
	info, err := c.options.FS.Stat(c.getPath(pagestore.DatabaseFileName))
	if err != nil {
		return 0, err
	}
	hydration, err := pagestore.ReadHydration(c.options.FS, c.GetDirectory())
	return info.Size() - int64(hydration.AbsentCount)*int64(pageSize), err
}

// mayHoldDatabase is false only if the file system states that directory has no database file.
func (c *Copy) mayHoldDatabase(directory string) bool {
	_, err := c.options.FS.Stat(filepath.Join(directory, pagestore.DatabaseFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// IsAbsent reports whether there is no database file and no log record, apart from retired ones.
func (c *Copy) IsAbsent() bool {
	return !c.mayHoldDatabase(c.GetDirectory()) && (c.disk.Collector.holdsLog(c.id) || c.getLog().Size() == 0)
}

// HasFiles reports whether there may be a database file that is not retired.
func (c *Copy) HasFiles() bool { return c.mayHoldDatabase(c.GetDirectory()) }

// HasData reports whether there is a database file or a log record, retired or not.
func (c *Copy) HasData() bool {
	retired, err := c.listRetired()
	return err != nil || len(retired) > 0 || c.mayHoldDatabase(c.GetDirectory()) || c.getLog().Size() > 0
}

// Retire gives the files and the log records to the collector. The tenant must be detached, and its files closed.
func (c *Copy) Retire(context.Context) error {
	if err := c.RetireFiles(); err != nil {
		return err
	}
	c.files.role.Store(nil)
	c.RetireLog()
	return c.deleteFiles(proof{directory: c.GetDirectory()})
}

// RetireLog gives the log records of a detached tenant to the collector.
func (c *Copy) RetireLog() { c.disk.Collector.adoptLog(c.id) }

// ReclaimLog takes the log records back from the collector, before the tenant uses its log again.
func (c *Copy) ReclaimLog() { c.disk.Collector.releaseLog(c.id) }

// RetireFiles gives the files, which the owner has closed, to the collector. The tenant keeps its log and its share.
func (c *Copy) RetireFiles() error {
	c.files.mutex.Lock()
	defer c.files.mutex.Unlock()
	c.closeFilesLocked()
	c.files.sparsePages.Store(nil)
	if !c.mayHoldDatabase(c.GetDirectory()) {
		return nil
	}
	share := c.ReadShare()
	if err := c.retireDirectory(c.GetDirectory()); err != nil || string(share) == c.id.String() {
		return err
	}
	return c.WriteShare(share)
}

func (c *Copy) retireDirectory(directory string) error {
	defer c.disk.Collector.scheduleCollection(c.id)
	return c.moveToRetired(directory, fmt.Sprintf("%s-%s", c.id, strings.ToLower(rand.Text()[:8])))
}

func (c *Copy) moveToRetired(directory, name string) error {
	files, parent := c.options.FS, filepath.Join(c.options.Config.DataDir, retiredDirectory)
	if err := vfs.CreateDirectory(files, parent); err != nil {
		return err
	}
	if err := files.Rename(directory, filepath.Join(parent, name)); err != nil {
		return err
	}
	if err := files.Sync(parent); err != nil {
		return err
	}
	return files.Sync(filepath.Dir(directory))
}

// ReadShare returns the owner of the tenant's reservations, which is its own id unless WriteShare named another.
func (c *Copy) ReadShare() resource.Owner {
	if content, err := vfs.ReadFile(c.options.FS, c.getPath(shareFile)); err == nil && len(content) > 0 {
		return resource.Owner(content)
	}
	return resource.Owner(c.id.String())
}

// WriteShare makes share the owner of the tenant's reservations.
func (c *Copy) WriteShare(share resource.Owner) error { return c.writeMarker(shareFile, string(share)) }

// WriteCreationMarker records that the creation of a tenant with name is unfinished.
func (c *Copy) WriteCreationMarker(name string) error { return c.writeMarker(creationMarker, name) }

// ReadCreationMarker returns the name that WriteCreationMarker recorded, or fs.ErrNotExist.
func (c *Copy) ReadCreationMarker() (name string, err error) {
	content, err := vfs.ReadFile(c.options.FS, c.getPath(creationMarker))
	return string(content), err
}

// RemoveCreationMarker records that the creation is finished.
func (c *Copy) RemoveCreationMarker() error { return c.removeMarker(creationMarker) }

func (c *Copy) writeMarker(name, content string) error {
	if err := c.CreateDirectory(); err != nil {
		return err
	}
	return vfs.ReplaceFile(c.options.FS, c.getPath(name), func(file vfs.File) error {
		_, err := io.WriteString(file, content)
		return err
	})
}

// removeMarker is durable: a marker that returned after a power loss would record a state that has ended.
func (c *Copy) removeMarker(name string) error {
	if err := c.options.FS.Remove(c.getPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return c.options.FS.Sync(c.GetDirectory())
}
