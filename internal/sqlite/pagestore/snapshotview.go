package pagestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"regexp"
	"slices"
	"strings"
)

var snapshotNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,128}$`)

// CreateSnapshotView checkpoints the last committed transaction and returns a
// View of it. Until RemoveSnapshotView, OpenSnapshotView returns the same
// state, after a restart too. If name exists, the error matches fs.ErrExist.
func (s *Store) CreateSnapshotView(ctx context.Context, name string) (*View, error) {
	if !snapshotNamePattern.MatchString(name) {
		return nil, fmt.Errorf("snapshot view name %q does not match %s", name, snapshotNamePattern)
	}
	err := s.withCheckpointLock(ctx, func(ctx context.Context) error {
		if slices.Contains(s.SnapshotViewNames(), name) {
			return fs.ErrExist
		}
		if err := s.runCheckpoint(ctx); err != nil {
			return err
		}
		// The database file holds this position for as long as checkpointLock is held.
		stored := snapshotState{position: s.checkpointed, coveredTxid: s.checkpointed.Txid}
		undoFile, err := openPageFile(s.directory, snapshotPrefix+name+undoSuffix, os.O_CREATE|os.O_EXCL)
		if err == nil {
			err = s.writeSnapshotState(name, stored)
		}
		if err != nil {
			undoFile.closeFiles()
			return errors.Join(err, s.removeSnapshotFiles(name))
		}
		s.addSnapshotState(name, stored, undoFile)
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("create snapshot view %q: %w", name, err)
	}
	return s.OpenSnapshotView(name)
}

// OpenSnapshotView returns a View of the state that CreateSnapshotView stored
// as name. If there is none, the error matches fs.ErrNotExist.
func (s *Store) OpenSnapshotView(name string) (*View, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fatalErr != nil {
		return nil, s.fatalErr
	}
	state := s.findSnapshotStateLocked(name)
	if state == nil {
		return nil, fmt.Errorf("open snapshot view %q: %w", name, fs.ErrNotExist)
	}
	state.referenceCount++
	return &View{state: state}, nil
}

// RemoveSnapshotView deletes the snapshot view name, if it exists, after any
// running checkpoint. Its open Views stay readable until they are closed.
func (s *Store) RemoveSnapshotView(name string) error {
	return s.withCheckpointLock(context.Background(), func(context.Context) error {
		s.mutex.Lock()
		state := s.findSnapshotStateLocked(name)
		if state == nil {
			s.mutex.Unlock()
			return nil
		}
		state.snapshotName = ""
		s.mutex.Unlock()
		state.releaseReference()
		return s.removeSnapshotFiles(name)
	})
}

// SnapshotViewNames returns the names of the snapshot views in lexical order.
func (s *Store) SnapshotViewNames() []string {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var names []string
	for _, state := range s.states {
		if state.snapshotName != "" {
			names = append(names, state.snapshotName)
		}
	}
	slices.Sort(names)
	return names
}

func (s *Store) findSnapshotStateLocked(name string) *viewState {
	for _, state := range s.states {
		if name != "" && state.snapshotName == name {
			return state
		}
	}
	return nil
}

func (s *Store) addSnapshotState(name string, stored snapshotState, undoFile *pageFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.states = slices.Insert(s.states, s.searchStatesLocked(stored.position.Txid), &viewState{
		store:          s,
		position:       stored.position,
		referenceCount: 1,
		snapshotName:   name,
		undoFile:       undoFile,
		undoPages:      stored.undoPages,
	})
}

func (s *Store) writeSnapshotState(name string, stored snapshotState) error {
	return s.directory.replaceFile(snapshotPrefix+name+stateSuffix, encodeSnapshotState(stored))
}

func listSnapshotFiles(name string) []string {
	prefix := snapshotPrefix + name
	return []string{prefix + stateSuffix, prefix + undoSuffix, prefix + undoSuffix + hashSuffix}
}

func (s *Store) removeSnapshotFiles(name string) error {
	var err error
	for _, fileName := range listSnapshotFiles(name) {
		err = errors.Join(err, s.directory.removeFile(fileName))
	}
	return errors.Join(err, s.directory.syncEntries())
}

// loadSnapshotViews opens the stored snapshot views and removes all other
// auxiliary files. A damaged view is discarded, since the database is unaffected.
func (s *Store) loadSnapshotViews() error {
	fileNames, err := s.directory.listNames()
	if err != nil {
		return err
	}
	var keptNames []string
	for _, fileName := range fileNames {
		name, hasPrefix := strings.CutPrefix(fileName, snapshotPrefix)
		name, hasSuffix := strings.CutSuffix(name, stateSuffix)
		if !hasPrefix || !hasSuffix {
			continue
		}
		switch err := s.loadSnapshotView(name); {
		case err == nil:
			keptNames = append(keptNames, listSnapshotFiles(name)...)
		case errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist):
			slog.Warn("discarding unusable snapshot view", "path", s.directory.joinPath(fileName), "error", err)
		default:
			return err
		}
	}
	return removeStaleFiles(s.directory, keptNames...)
}

func (s *Store) loadSnapshotView(name string) error {
	data, err := s.directory.readFile(snapshotPrefix + name + stateSuffix)
	if err != nil {
		return err
	}
	stored, err := decodeSnapshotState(data)
	if err != nil {
		return err
	}
	if txid := s.checkpointed.Txid; txid < stored.position.Txid || txid > stored.coveredTxid {
		return fmt.Errorf("%w: undo images cover txids %d to %d, but the database file is at txid %d",
			ErrDamaged, stored.position.Txid, stored.coveredTxid, txid)
	}
	undoFile, err := openPageFile(s.directory, snapshotPrefix+name+undoSuffix, 0)
	if err != nil {
		return err
	}
	if err := s.loadUndoDigests(undoFile, stored); err != nil {
		undoFile.closeFiles()
		return err
	}
	s.addSnapshotState(name, stored, undoFile)
	return nil
}

// loadUndoDigests proves that the undo images and the view's pages in the database file make up its position.
func (s *Store) loadUndoDigests(undoFile *pageFile, stored snapshotState) error {
	sharedPages, absentSum := s.listPresentPages(stored.position.PageCount)
	sharedPages.removeSet(stored.undoPages)
	_, sharedSum, err := s.database.scanHashes(sharedPages)
	if err != nil {
		return err
	}
	return undoFile.loadDigests(stored.undoPages, stored.position.Checksum.Sub(sharedSum).Sub(absentSum))
}
