package tenant

import (
	"context"
	"crypto/rand"
	"path/filepath"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/localcopy"
)

// NewScratchFS returns files for the spill files and scratch databases of backup jobs. A verification may be
// what allows the node to delete files, so it has a higher priority than forks and large transactions.
func NewScratchFS(files vfs.FS, disk *resource.Pool) vfs.FS {
	return resource.ScratchFS{FS: files, Pool: disk, Owner: "backup", Priority: resource.Elevated}
}

// temporaryFile is the path of a database in TemporaryDirectory, and the disk space of the files that make it.
type temporaryFile struct {
	host     *host
	path     string
	share    resource.Owner
	priority resource.Priority
	// files reserves space for whatever is written through it.
	files *resource.FS
}

func (h *host) newTemporaryFile(share resource.Owner, priority resource.Priority) *temporaryFile {
	return &temporaryFile{
		host: h, share: share, priority: priority,
		path:  filepath.Join(h.Config.DataDir, localcopy.TemporaryDirectory, rand.Text()+".sqlite"),
		files: resource.NewFS(h.FS, h.Resources.Disk.NewReservation(share), priority),
	}
}

// remove ignores errors: the file may have been moved, and the next start removes what remains.
func (f *temporaryFile) remove() {
	_ = f.host.FS.Remove(f.path)
	f.files.Release()
}

// restorePosition reserves the whole database and its hashes before it downloads anything.
func (f *temporaryFile) restorePosition(
	ctx context.Context, reader *restore.Reader, position chain.Position,
) (restore.Result, error) {
	sizeBytes := int64(position.PageCount) * int64(reader.Manifest().PageSize+chain.ChecksumSize)
	if err := f.files.ResizeWithPriority(f.priority, sizeBytes); err != nil {
		return restore.Result{}, err
	}
	options := restore.Options{FS: f.files, IgnoreRetention: true, Budget: f.host.restoreBudget}
	// A claim or an in-place restore has a higher priority, since a tenant waits for it.
	if f.priority == resource.Normal {
		cpuShare := f.host.Scheduler.OpenGroup(f.share)
		defer cpuShare.Close()
		options.Throttle = func(ctx context.Context, _ int) (func(), error) { return cpuShare.AcquireSlot(ctx) }
	}
	if f.priority == resource.Normal && f.share != creationShare {
		options.Slots = f.host.history.GetLimits(f.share).SelectRestoreSlots(sizeBytes)
	}
	return reader.ToFile(ctx, chain.AtTxid(position.Txid), f.path, options)
}

// openUnlinked opens the file and removes its name. Its space stays reserved until the result is closed.
func (f *temporaryFile) openUnlinked() (vfs.File, error) {
	file, err := vfs.Open(f.host.FS, f.path)
	if err != nil {
		return nil, err
	}
	_ = f.host.FS.Remove(f.path) // Closing tries again.
	return unlinkedFile{file, f}, nil
}

type unlinkedFile struct {
	vfs.File
	temporary *temporaryFile
}

func (f unlinkedFile) Close() error {
	defer f.temporary.remove()
	return f.File.Close()
}
