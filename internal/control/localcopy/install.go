package localcopy

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path/filepath"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// stagedFileName is a plain SQLite file in a staging directory.
const stagedFileName = "staged.sqlite"

// Install retires the files, and moves the SQLite file at path into the directory as the state after txid.
func (c *Copy) Install(
	ctx context.Context, path string, txid chain.Txid, commitTime chain.Time,
) (chain.Position, error) {
	if err := c.RetireFiles(); err != nil {
		return chain.Position{}, err
	}
	return pagestore.Install(ctx, c.options.FS, c.GetDirectory(), path, txid, commitTime)
}

// InstallPosition is Install for a file that must be at position.
func (c *Copy) InstallPosition(ctx context.Context, path string, position chain.Position) error {
	installed, err := c.Install(ctx, path, position.Txid, position.Time)
	if err == nil && installed != position {
		err = fmt.Errorf("%w: installed %+v, expected %+v", pagestore.ErrDamaged, installed, position)
	}
	return err
}

// InstallLazily retires the files, and installs a sparse database at position whose absent pages reader provides.
// isShared states that it will not be hydrated. After restore.ErrNeedsFullRestore the caller restores a whole file.
// The caller checks the backup with loadIndexes, which it may overlap with other work.
func (c *Copy) InstallLazily(
	ctx context.Context, reader *restore.Reader, position chain.Position, isShared bool,
) (loadIndexes func(context.Context) error, _ error) {
	if !c.prefersSparseFiles(reader.Manifest(), position, isShared) {
		return nil, restore.ErrNeedsFullRestore
	}
	source, err := reader.PlanPages(ctx, position, c.buildPageOptions())
	if err != nil {
		return nil, err
	}
	return source.LoadIndexes, c.installSparse(source, isShared, resource.Normal)
}

func (c *Copy) installSparseReplacement(ctx context.Context, reader *restore.Reader, position chain.Position) error {
	isShared := reader.Manifest().IsShared()
	if !c.prefersSparseFiles(reader.Manifest(), position, isShared) {
		return restore.ErrNeedsFullRestore
	}
	source, err := reader.OpenPages(ctx, position, c.buildPageOptions())
	if err != nil {
		return err
	}
	return c.installSparse(source, isShared, resource.High)
}

func (c *Copy) prefersSparseFiles(current *manifest.Manifest, position chain.Position, isShared bool) bool {
	isSmall := estimateRestoreBytes(current, position) < c.options.Config.SparseThresholdBytes
	return isShared || !isSmall
}

func (c *Copy) installSparse(source *restore.Pages, isShared bool, priority resource.Priority) (err error) {
	position, pageSize := source.Position(), source.PageSize()
	space := c.options.DiskSpace.NewReservation(c.ReadShare())
	if !isShared {
		err = space.GrowWithPriority(priority, computeStoredBytes(position, pageSize))
	}
	if err == nil {
		err = c.RetireFiles()
	}
	if err == nil {
		err = pagestore.InstallSparse(c.options.FS, c.GetDirectory(), pageSize, position)
	}
	if err != nil {
		space.Release()
		return errors.Join(err, source.Close())
	}
	c.files.openedBase.Store(source)
	c.files.absentSpace.Swap(space).Release()
	return nil
}

// estimateRestoreBytes returns about how much a full restore of position reads.
func estimateRestoreBytes(current *manifest.Manifest, position chain.Position) int64 {
	sizeBytes := int64(position.PageCount) * int64(current.PageSize)
	if !current.IsTombstone() {
		for _, ref := range current.GetReplayedGeneration().Segments {
			sizeBytes += ref.StoredBytes()
		}
	}
	return sizeBytes
}

func computeStoredBytes(position chain.Position, pageSize int) int64 {
	return int64(position.PageCount) * int64(pageSize+chain.ChecksumSize)
}

// installReplacement takes the quickest way to head that may work.
func (c *Copy) installReplacement(ctx context.Context, head chain.Position, role Role) error {
	reader, err := role.OpenReader(ctx, head.Txid)
	if err != nil {
		return err
	}
	current := reader.Manifest()
	// Sparse files that failed a check may have received wrong pages. A full restore names the object.
	isSuspect := current.Protection() != manifest.Protected || (role.IsDamaged && !c.IsHydrated())
	if err = restore.ErrNeedsFullRestore; !role.NeedsEveryPage && (current.IsShared() || !isSuspect) {
		err = c.installSparseReplacement(ctx, reader, head)
	}
	if errors.Is(err, restore.ErrNeedsFullRestore) {
		err = c.installStagedFile(ctx, head, current.PageSize, func(files vfs.FS, path string) error {
			options := restore.Options{FS: files, IgnoreRetention: true, Budget: c.options.RestoreBudget}
			_, err := reader.ToFile(ctx, chain.AtTxid(head.Txid), path, options)
			return err
		})
	}
	if !failure.IsDamage(err) {
		return err
	}
	source, substituteErr := c.findSubstitute(ctx, head, func(source pageSource) error {
		return c.installStagedFile(ctx, head, current.PageSize, func(files vfs.FS, path string) error {
			return vfs.ReplaceFile(files, path, func(file vfs.File) error {
				return writePages(ctx, source, head.PageCount, current.PageSize, file)
			})
		})
	}, c.GetDirectory())
	if errors.Is(substituteErr, errNoLocalState) {
		return err // A verification records the loss from this damage.
	} else if substituteErr != nil {
		return substituteErr
	}
	c.reportBackupDamage(err)
	return source.Close()
}

// installStagedFile installs the SQLite file that write puts at a temporary path.
func (c *Copy) installStagedFile(
	ctx context.Context, position chain.Position, pageSize int, write func(files vfs.FS, path string) error,
) error {
	return c.withStagingDirectory(position, pageSize, func(files vfs.FS, directory string) error {
		path := filepath.Join(directory, stagedFileName)
		if err := write(files, path); err != nil {
			return err
		}
		return c.InstallPosition(ctx, path, position)
	})
}

// withStagingDirectory calls build with a temporary directory, and files that have the space of a database at position.
func (c *Copy) withStagingDirectory(
	position chain.Position, pageSize int, build func(files vfs.FS, directory string) error,
) error {
	// A tenant or a point depends on this database, so it goes before forks and the growth of other tenants.
	files := resource.NewFS(c.options.FS, c.options.DiskSpace.NewReservation(c.ReadShare()), resource.High)
	defer files.Release()
	if err := files.ResizeWithPriority(resource.High, computeStoredBytes(position, pageSize)); err != nil {
		return err
	}
	directory := c.newTemporaryPath()
	if err := c.options.FS.Mkdir(directory); err != nil {
		return err
	}
	defer c.removeTemporaryPath(directory)
	return build(files, directory)
}

func (c *Copy) newTemporaryPath() string {
	return filepath.Join(c.options.Config.DataDir, TemporaryDirectory, rand.Text())
}

func (c *Copy) removeTemporaryPath(path string) {
	_ = c.options.FS.RemoveAll(path) // The next start removes what remains.
}
