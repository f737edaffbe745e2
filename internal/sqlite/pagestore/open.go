package pagestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// Open opens the database installed in directoryPath at its checkpointed
// position; Replay brings it up to the log. It finishes an interrupted
// checkpoint and reads the page hashes, but no page. The error matches fs.ErrNotExist
// if directoryPath has no installed database, and ErrDamaged if its files are inconsistent.
func Open(directoryPath string, options Options) (*Store, error) {
	return openStore(directory{vfs.OrOS(options.FS), directoryPath}, options, defaultLimits)
}

func newStore(location directory, options Options, limits limits, stored header) *Store {
	s := &Store{
		directory:      location,
		options:        options,
		limits:         limits,
		pageSize:       stored.pageSize,
		writeLock:      make(chan struct{}, 1),
		checkpointLock: semaphore.NewWeighted(1),
		position:       stored.position,
		checkpointed:   stored.position,
		durableTxid:    stored.position.Txid,
	}
	s.space.writer, s.space.checkpoint = options.Disk.NewReservation(options.Owner), options.Disk.NewReservation(options.Owner)
	s.lifetime, s.cancelLifetime = context.WithCancelCause(context.Background())
	return s
}

func openStore(location directory, options Options, limits limits) (*Store, error) {
	database, stored, err := openDatabase(location)
	if err != nil {
		return nil, err
	}
	s := newStore(location, options, limits, stored)
	s.database = database
	err = runSteps(
		s.loadSparseState,
		func() error { return recoverCheckpoint(location, database, stored) },
		func() error {
			present, absentSum := s.listPresentPages(stored.position.PageCount)
			return database.loadDigests(present, stored.position.Checksum.Sub(absentSum))
		},
		s.loadSnapshotViews,
	)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("recover page store %s: %w", location.path, err), s.Close())
	}
	return s, nil
}

func openDatabase(location directory) (*pageFile, header, error) {
	hashes, err := location.openFile(DatabaseFileName+hashSuffix, 0)
	if err != nil {
		return nil, header{}, err
	}
	data, err := openRequiredFile(location, DatabaseFileName)
	if err != nil {
		return nil, header{}, errors.Join(err, hashes.Close())
	}
	database := &pageFile{data: data, hashes: hashes}
	stored, err := readHeader(hashes)
	if err == nil && stored.journalSize == 0 {
		pageCount := stored.position.PageCount
		err = errors.Join(checkFileSize(data, computeDataSize(pageCount, stored.pageSize)), checkFileSize(hashes, computeHashesSize(pageCount)))
	}
	if err != nil {
		database.closeFiles()
		return nil, header{}, err
	}
	return database, stored, nil
}

// openRequiredFile opens a file whose absence is damage.
func openRequiredFile(location directory, name string) (vfs.File, error) {
	opened, err := location.openFile(name, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, location.joinPath(name))
	}
	return opened, err
}

func checkFileSize(stored vfs.File, expectedSize int64) error {
	size, err := stored.Size()
	if err == nil && size != expectedSize {
		return fmt.Errorf("%w: %s has %d bytes, expected %d", ErrDamaged, stored.Name(), size, expectedSize)
	}
	return err
}

// removeStaleFiles removes the journal, temporary files and snapshot view files, except keptNames.
func removeStaleFiles(location directory, keptNames ...string) error {
	names, err := location.listNames()
	for _, name := range names {
		isOwned := name == journalFileName || strings.HasPrefix(name, temporaryPrefix) || strings.HasPrefix(name, snapshotPrefix)
		if isOwned && !slices.Contains(keptNames, name) {
			err = errors.Join(err, location.removeFile(name))
		}
	}
	return err
}
