// Package localcopy holds what a node stores of its tenants: their database files and log records.
//
// A caller can only retire a Copy, which renames its directory and needs no proof. Files are written in
// place only as a continuation of their role, as an owner or a standby. The collector alone deletes: it
// reads the states from the retired files, proves each redundant, and keeps and offers the others.
package localcopy

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/backup"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/task"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Subdirectories of data_dir.
const (
	TenantsDirectory   = "tenants"
	TemporaryDirectory = "tmp"
	retiredDirectory   = "retired"
	// salvagedDirectory has the copies that an earlier release could not prove. Only an operator removes them.
	salvagedDirectory = "salvaged"
)

// Options holds the parts of a node that its copies share.
type Options struct {
	Config        *config.Config
	FS            vfs.FS
	Store         objectstore.Store
	Log           *nodelog.Log
	Leader        *replication.Leader
	Backups       *backup.Service
	DiskSpace     *resource.Pool
	PageBudget    *pagestore.Budget
	RestoreBudget *restore.Budget
	BlockCache    *blockcache.Cache
	// Tasks runs the collector.
	Tasks *task.Group
	// SendOffer returns nil once the tenant's owner has repaired what it can from an Offer.
	SendOffer func(context.Context, Offer) error
	// CheckOwnerIsHydrated returns nil once the owner that a manifest names has no use for retired files.
	CheckOwnerIsHydrated func(context.Context, *manifest.Manifest) error
	// RequestPages calls Copy.ServePages on node.
	RequestPages func(ctx context.Context, node string, request PageRequest) (PageResponse, error)
}

// Disk is the set of copies in one data directory, during one stream epoch.
type Disk struct {
	options Options
	// Collector deletes the retired copies.
	Collector *Collector
	server    pageServer
	// retiredMutex is held while retired files are opened, which may finish their checkpoint, or deleted.
	retiredMutex contextutil.Mutex
}

// NewDisk returns the copies in the data directory of options.Config.
func NewDisk(options Options) *Disk {
	disk := &Disk{options: options, server: pageServer{slots: semaphore.NewWeighted(pageServerConcurrency)}}
	disk.Collector = newCollector(disk)
	return disk
}

// GetCopy returns the copy of id, which may be absent.
func (d *Disk) GetCopy(id chain.TenantID) *Copy { return &Copy{disk: d, options: &d.options, id: id} }

// ListTenants returns the tenant of each directory, retired or not.
func (d *Disk) ListTenants() (ids []chain.TenantID, err error) {
	paths, err := listPaths(d.options.FS, d.options.Config.DataDir, TenantsDirectory, retiredDirectory)
	for _, path := range paths {
		if id, ok := parseTenantID(path); ok {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// listPaths returns the entries of subdirectories, which may be absent.
func listPaths(files vfs.FS, dataDirectory string, subdirectories ...string) (paths []string, err error) {
	for _, subdirectory := range subdirectories {
		entries, readErr := files.ReadDir(filepath.Join(dataDirectory, subdirectory))
		if !errors.Is(readErr, fs.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
		for _, entry := range entries {
			paths = append(paths, filepath.Join(dataDirectory, subdirectory, entry.Name()))
		}
	}
	return paths, err
}

// parseTenantID returns the id with which the last element of path starts.
func parseTenantID(path string) (id chain.TenantID, ok bool) {
	text, _, _ := strings.Cut(filepath.Base(path), "-")
	err := id.UnmarshalText([]byte(text))
	return id, err == nil
}
