package pagestore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// maxPageCount is SQLite's limit.
const maxPageCount = math.MaxUint32 - 1

// Install moves the SQLite file at databasePath, which must be on the same file
// system, into directoryPath and durably records it as the state after txid.
// It replaces any database and snapshot views there; no Store may have them
// open. After a crash the directory holds the old database, the new one or none.
func Install(ctx context.Context, files vfs.FS, directoryPath, databasePath string, txid chain.Txid, commitTime chain.Time) (chain.Position, error) {
	if err := vfs.CreateDirectory(files, directoryPath); err != nil {
		return chain.Position{}, err
	}
	position, err := installDatabase(ctx, directory{files, directoryPath}, databasePath, chain.Position{Txid: txid, Time: commitTime})
	if err != nil {
		return chain.Position{}, fmt.Errorf("install database %s: %w", databasePath, err)
	}
	return position, nil
}

func installDatabase(ctx context.Context, location directory, databasePath string, position chain.Position) (chain.Position, error) {
	source, err := openSourceFile(location.files, databasePath)
	if err != nil {
		return position, err
	}
	defer source.Close()
	position.PageCount = source.pageCount
	writeHashes := func(hashes vfs.File) error {
		runs := iterateRange(0, source.pageCount, source.pageSize)
		position.Checksum, err = sumRuns(ctx, runs, source.pageSize, func(_ context.Context, pages block) error {
			if err := source.readBlock(pages); err != nil {
				return err
			}
			_, err := hashes.WriteAt(pages.hashes, computeHashesSize(pages.first-1))
			return err
		})
		if err != nil {
			return err
		}
		return runSteps(source.Sync,
			func() error { return writeHeader(hashes, header{pageSize: source.pageSize, position: position}) })
	}
	err = installFiles(location, writeHashes, func() error { return location.moveFile(databasePath, DatabaseFileName) })
	return position, err
}

// InstallSparse is Install for a database at base whose pages are all absent. Its time does not depend on their number.
func InstallSparse(files vfs.FS, directoryPath string, pageSize int, base chain.Position) error {
	if !chain.IsValidPageSize(pageSize) || base.PageCount == 0 || base.PageCount > maxPageCount {
		return fmt.Errorf("%w: a sparse database of %d pages of %d bytes", ErrPageRange, base.PageCount, pageSize)
	}
	if err := vfs.CreateDirectory(files, directoryPath); err != nil {
		return err
	}
	if err := installSparse(directory{files, directoryPath}, pageSize, base); err != nil {
		return fmt.Errorf("install a sparse database in %s: %w", directoryPath, err)
	}
	return nil
}

func installSparse(location directory, pageSize int, base chain.Position) error {
	writeHashes := func(hashes vfs.File) error {
		return runSteps(
			func() error { return hashes.Truncate(computeHashesSize(base.PageCount)) },
			func() error { return writeHeader(hashes, header{pageSize: pageSize, position: base}) },
		)
	}
	return installFiles(location, writeHashes, func() error {
		// A new file, because a reader may still have the old one open.
		if err := location.removeFile(DatabaseFileName); err != nil {
			return err
		}
		data, err := location.openFile(DatabaseFileName, os.O_CREATE|os.O_EXCL)
		if err != nil {
			return err
		}
		defer data.Close()
		state := sparseState{base: base, absentPages: newDenseSet(base.PageCount), absentSum: base.Checksum}
		return runSteps(
			func() error { return data.Truncate(computeDataSize(base.PageCount, pageSize)) },
			data.Sync,
			func() error { return location.replaceFile(sparseFileName, encodeSparseState(state)) },
		)
	})
}

// installFiles replaces the database in location. writeHashes fills and syncs the new hash file while the old
// database still exists. createData durably provides the other files.
func installFiles(location directory, writeHashes func(vfs.File) error, createData func() error) error {
	hashesName := generateTemporaryName()
	hashes, err := location.openFile(hashesName, os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	defer hashes.Close()
	// The hash file is the commit point: it is removed first and renamed last.
	err = runSteps(
		func() error { return writeHashes(hashes) },
		func() error { return location.removeFile(DatabaseFileName + hashSuffix) },
		location.syncEntries,
		func() error {
			return errors.Join(removeStaleFiles(location, hashesName), location.removeFile(sparseFileName))
		},
		createData,
		func() error { return location.moveFile(hashes.Name(), DatabaseFileName+hashSuffix) },
	)
	if err != nil {
		return errors.Join(err, location.removeFile(hashesName))
	}
	return nil
}

// runSteps calls steps in order and stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// sourceFile is a plain SQLite file without stored hashes.
type sourceFile struct {
	vfs.File
	pageSize  int
	pageCount uint32
}

func openSourceFile(files vfs.FS, path string) (*sourceFile, error) {
	opened, err := files.OpenFile(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	source := &sourceFile{File: opened}
	if err := source.readGeometry(); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return source, nil
}

func (f *sourceFile) readGeometry() error {
	header := make([]byte, chain.PageSizeFieldEnd)
	if _, err := f.ReadAt(header, 0); err != nil {
		return fmt.Errorf("read the SQLite header: %w", err)
	}
	if f.pageSize = chain.DecodePageSize(header); !chain.IsValidPageSize(f.pageSize) {
		return fmt.Errorf("the SQLite header has invalid page size %d", f.pageSize)
	}
	size, err := f.Size()
	if err != nil {
		return err
	}
	if size%int64(f.pageSize) != 0 || size/int64(f.pageSize) > maxPageCount {
		return fmt.Errorf("file size %d is not a valid number of %d-byte pages", size, f.pageSize)
	}
	f.pageCount = uint32(size / int64(f.pageSize))
	return nil
}

func (f *sourceFile) readBlock(pages block) error {
	if _, err := f.ReadAt(pages.data, computeDataSize(pages.first-1, f.pageSize)); err != nil {
		return err
	}
	pages.computeHashes()
	return nil
}
