package generation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"

	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/blockcache"
	"bilberry.dev/bilberry/internal/store/snapshot"
)

// Upload stores source, which must be at base, as a snapshot whose keys contain name. progressPath may be empty.
func Upload(
	ctx context.Context, tenant *resources.Tenant, name string, base chain.Position, source chain.PageSource, progressPath string,
) (manifest.Snapshot, error) {
	if err := CheckPosition(source, base); err != nil {
		return manifest.Snapshot{}, err
	}
	uploaded, err := snapshot.Upload(ctx, tenant.DataStore, tenant.ID, name, source, snapshot.Options{
		FS: tenant.FS, ProgressPath: progressPath,
		Concurrency: resources.GetChunkConcurrency(ctx), Throttle: tenant.Budget.AcquireCPU,
	})
	if err == nil {
		tenant.Counters.Snapshots.Add(1)
	}
	return uploaded, err
}

// CheckPosition returns an error unless source has the txid and the checksum of expected.
func CheckPosition(source chain.PageSource, expected chain.Position) error {
	if actual := source.Position(); actual.Txid != expected.Txid || actual.Checksum != expected.Checksum {
		return fmt.Errorf("snapshot view is at txid %d with checksum %s, expected txid %d with checksum %s",
			actual.Txid, actual.Checksum, expected.Txid, expected.Checksum)
	}
	return nil
}

// RemoveView removes the view of generationID. A view that remains only costs disk space until the next start.
func RemoveView(database Database, generationID string) {
	if err := database.RemoveSnapshotView(generationID); err != nil {
		slog.Warn("snapshot view could not be removed", "generation", generationID, "error", err)
	}
}

// copyRewindBase uploads the base of generation from the objects of its target. It reads them by page, because
// the node may have no space for a further copy of the database beside the hydrated and the retired one.
func (s *Snapshotter) copyRewindBase(ctx context.Context, generation *manifest.Generation) (manifest.Snapshot, error) {
	options, err := s.Tenant.BuildRestoreOptions(ctx)
	if err != nil {
		return manifest.Snapshot{}, err
	}
	options.Throttle = nil // Upload reads pages while it holds a CPU slot, so a wait for another could deadlock.
	pages, err := s.Chain.NewReaderOf(s.Tenant.DataStore).OpenPages(ctx, generation.Base, restore.PageOptions{
		Cache: blockcache.New(rewindCacheBytes), MayRestoreFully: true, SkipsTopPages: true, Options: options,
	})
	if err != nil {
		return manifest.Snapshot{}, err
	}
	uploaded, err := Upload(ctx, s.Tenant, generation.ID, generation.Base, pages, s.getProgressPath(generation.ID))
	return uploaded, errors.Join(err, pages.Close())
}

// rewindCacheBytes bounds the indexes and blocks that copyRewindBase keeps in memory.
const rewindCacheBytes = 64 << 20

// The scratch directories of uploadFromBackup. Their names are fixed, so that an attempt removes what a crash has left.
const (
	rebuildDirectory  = "rebuild"
	forkBaseDirectory = "fork-base"
)

// uploadFromBackup restores base with reader to a file in directoryName, and uploads that under name. An interrupted
// upload of a fork's base leaves the file for the next call, because it may have become the last copy.
func (s *Snapshotter) uploadFromBackup(
	ctx context.Context, reader *restore.Reader, base chain.Position, directoryName, name string,
) (uploaded manifest.Snapshot, _ error) {
	options, err := s.Tenant.BuildRestoreOptions(ctx)
	if err != nil {
		return uploaded, err
	}
	directory := filepath.Join(options.TempDirectory, directoryName)
	path := filepath.Join(directory, name)
	err = s.ScratchLock.Run(ctx, func() (err error) {
		// A restore names its file only once that is complete, and the upload checks the pages against base.
		file, err := vfs.Open(options.FS, path)
		defer func() {
			if err == nil || file == nil || ctx.Err() == nil || directoryName != forkBaseDirectory {
				s.removeScratchPath(directory)
			}
		}()
		if err != nil {
			if file, err = restoreScratchFile(ctx, reader, base.Txid, path, options); err != nil {
				return err
			}
		}
		source := fileSource{file: file, position: base, pageSize: reader.Manifest().PageSize}
		uploaded, err = Upload(ctx, s.Tenant, name, base, source, s.getProgressPath(name))
		return errors.Join(err, file.Close())
	})
	return uploaded, err
}

// restoreScratchFile replaces the content of the directory of path with the database at txid, and opens that.
func restoreScratchFile(ctx context.Context, reader *restore.Reader, txid chain.Txid, path string, options restore.Options) (vfs.File, error) {
	directory := filepath.Dir(path)
	if err := errors.Join(options.FS.RemoveAll(directory), options.FS.Mkdir(directory)); err != nil {
		return nil, err
	}
	if _, err := reader.ToFile(ctx, chain.AtTxid(txid), path, options); err != nil {
		return nil, err
	}
	return vfs.Open(options.FS, path)
}

// getProgressPath returns "" if the scratch directory cannot be created. Progress only saves work.
func (s *Snapshotter) getProgressPath(name string) string {
	directory, err := s.Tenant.CreateScratchDirectory()
	if err != nil {
		s.Tenant.NewLogger().Warn("snapshot progress is not recorded", "error", err)
		return ""
	}
	return filepath.Join(directory, name+".progress")
}

func (s *Snapshotter) removeScratchPath(path string) {
	if err := s.Tenant.FS.RemoveAll(path); err != nil {
		s.Tenant.NewLogger().Warn("scratch file could not be removed", "path", path, "error", err)
	}
}

// fileSource reads a restored database file.
type fileSource struct {
	file     io.ReaderAt
	position chain.Position
	pageSize int
}

func (s fileSource) Position() chain.Position { return s.position }

func (s fileSource) PageSize() int { return s.pageSize }

func (s fileSource) ReadPages(_ context.Context, firstPage uint32, buffer []byte) error {
	_, err := s.file.ReadAt(buffer, int64(firstPage-1)*int64(s.pageSize))
	return err
}
