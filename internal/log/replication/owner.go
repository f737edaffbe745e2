package replication

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
)

// ownCopy is the owner's copy of a log. Either this process has led it, or stored describes the disk.
type ownCopy struct {
	file   *logfile.Log
	leader *Leader
	stored *protocol.Copy
	fenced bool
	// isUnreadable makes the next request load the log again.
	isUnreadable bool
}

// ChooseReplicas creates the empty copies of an epoch that the caller is about to open, so that an empty
// disk can later be told from an empty log. It waits for one replica, and briefly for ReplicaCount.
// It also quarantines this node's earlier logs that hold commits beyond an accepted loss.
func (s *Service) ChooseReplicas(ctx context.Context, id chain.StreamID, epoch uint64) ([]string, error) {
	log := protocol.LogID{Stream: id, Epoch: epoch}
	leader, err := s.prepareLeader(log)
	if err != nil {
		return nil, err
	}
	// The leader contacts the replicas meanwhile.
	if err := s.quarantineOwnLogs(ctx, log); err != nil {
		return nil, fmt.Errorf("compare the logs of earlier epochs with their seals: %w", err)
	}
	var replicas []string
	err = leader.waitUntil(ctx, func() (ready bool) {
		replicas, ready = leader.machine.SelectInitialMembers()
		return ready
	})
	if err != nil {
		return nil, fmt.Errorf("wait for a reachable log replica: %w", err)
	}
	return replicas, nil
}

// StartLeader starts to acknowledge appends to the epoch, which the caller has opened
// with replicas. setReplicas changes the index and returns stream.ErrFenced once it cannot.
func (s *Service) StartLeader(
	id chain.StreamID, epoch uint64, replicas []string, setReplicas func(context.Context, []string) error,
) (*Leader, error) {
	log := protocol.LogID{Stream: id, Epoch: epoch}
	if len(replicas) == 0 && s.options.ReplicaCount > 0 || slices.Contains(replicas, id.Node) {
		return nil, fmt.Errorf("%s has replicas %q, expected 1 to %d other nodes", log, replicas, s.options.ReplicaCount)
	}
	leader, err := s.prepareLeader(log)
	if err != nil {
		return nil, err
	}
	leader.started.Store(true)
	leader.updateMachine(func() {
		leader.setReplicas = setReplicas
		leader.machine.Open(replicas)
		leader.reconcileSenders()
	})
	return leader, nil
}

// prepareLeader returns the leader of log that is not started yet, creating it if necessary.
func (s *Service) prepareLeader(log protocol.LogID) (*Leader, error) {
	s.ownMutex.Lock()
	defer s.ownMutex.Unlock()
	s.mutex.Lock()
	sealed := s.isSealed(log)
	s.mutex.Unlock()
	switch own := s.ownCopies[log]; {
	case log.Stream.Node != s.options.NodeID:
		return nil, fmt.Errorf("node %q cannot lead %s", s.options.NodeID, log)
	case s.ctx.Err() != nil:
		return nil, ErrClosed
	case sealed || own != nil && own.fenced:
		return nil, fmt.Errorf("%s: %w", log, ErrFenced)
	case own != nil && own.leader != nil && own.leader.started.Load():
		return nil, fmt.Errorf("%s has already had a leader", log)
	case own != nil && own.leader != nil:
		return own.leader, nil
	}
	for id, own := range s.ownCopies {
		if own.leader != nil && !own.leader.started.Load() && !own.fenced {
			_ = own.leader.Close() // Its epoch was never opened, and its log is empty.
			delete(s.ownCopies, id)
		}
	}
	file, err := logfile.Open(s.options.FS, s.OwnLogDirectory(log.Stream, log.Epoch), 0)
	if err != nil {
		return nil, err
	}
	if file.End() != 0 {
		err := fmt.Errorf("the local log of the new %s already ends at offset %d: the data directory does not match the store",
			log, file.End())
		return nil, errors.Join(err, file.Close())
	}
	s.ownCopies[log] = &ownCopy{file: file, leader: newLeader(s, log, file)}
	return s.ownCopies[log].leader, nil
}

func (s *Service) answerAsOwner(request protocol.Message, reply sendFunc) {
	s.ownMutex.Lock()
	defer s.ownMutex.Unlock()
	if previous := s.ownCopies[request.Log]; previous == nil || previous.isUnreadable || s.isRemoved(previous) {
		loaded, err := s.loadOwnCopy(request.Log)
		if err != nil {
			slog.Warn("loading the node's own log failed", "log", request.Log, "error", err)
			return
		}
		// A recovery starts another round for each new load ID, so a copy that stays unreadable keeps its own.
		if previous == nil || !previous.isUnreadable || !loaded.isUnreadable {
			loaded.fenced = previous != nil && previous.fenced
			s.ownCopies[request.Log] = loaded
		}
	}
	own := s.ownCopies[request.Log]
	own.fenced = own.fenced || request.Kind == protocol.KindFence
	switch {
	case request.Kind == protocol.KindRead:
		reply(answerRead(request, own.file)...)
	case own.leader != nil:
		own.leader.updateMachine(func() {
			state := own.leader.machine.ReceiveStateRequest(request)
			if request.Kind == protocol.KindFence && own.leader.started.Load() {
				s.attachOwnerReport(&state)
			}
			state.Offset = own.leader.countRetainedBytes(state.Start)
			reply(state)
		})
	case request.Kind == protocol.KindFence:
		reply(own.stored.ReceiveFence(request)...)
	default:
		reply(own.stored.ReceiveQuery(request, false))
	}
}

// isRemoved reports whether the node log has reclaimed the files of an earlier process since own was loaded.
func (s *Service) isRemoved(own *ownCopy) bool {
	if own.leader != nil || own.file == nil {
		return false
	}
	_, err := s.options.FS.Stat(own.file.Directory())
	return errors.Is(err, fs.ErrNotExist)
}

// loadOwnCopy opens the log of an earlier process for reading. It needs no
// stored fence, because only the process that opens an epoch appends to its log.
func (s *Service) loadOwnCopy(log protocol.LogID) (*ownCopy, error) {
	var file *logfile.Log
	directory := s.OwnLogDirectory(log.Stream, log.Epoch)
	err := retryLoad(func() (err error) {
		if _, err = s.options.FS.Stat(directory); err == nil {
			file, err = logfile.Open(s.options.FS, directory, 0)
		}
		if err == nil {
			err = file.Close()
		}
		return err
	})
	if logfile.IsResourceShortage(err) {
		return nil, err
	}
	if err != nil {
		isUnreadable := !errors.Is(err, fs.ErrNotExist)
		if isUnreadable {
			slog.Warn("unreadable own log counts as empty", "log", log, "error", err)
		}
		return &ownCopy{stored: protocol.NewCopy(log, generateNonce()), isUnreadable: isUnreadable}, nil
	}
	stored := protocol.LoadCopy(protocol.Metadata{Log: log, Fenced: true}, file.Start(), file.End(), generateNonce())
	return &ownCopy{file: file, stored: stored}, nil
}

func (s *Service) dropOwnCopies(sealed protocol.LogID) {
	s.ownMutex.Lock()
	defer s.ownMutex.Unlock()
	for log, own := range s.ownCopies {
		if log.Stream == sealed.Stream && log.Epoch <= sealed.Epoch {
			if own.leader != nil {
				own.leader.stopWithError(ErrFenced)
			}
			delete(s.ownCopies, log)
		}
	}
}

func (s *Service) closeLeaders() {
	s.ownMutex.Lock()
	defer s.ownMutex.Unlock()
	for _, own := range s.ownCopies {
		if own.leader != nil {
			_ = own.leader.Close() // The leader's user gets the same result from Close.
		}
	}
}

// IsPublished reports whether the store proves that it has published the frames below the offset end
// of this node's log in directory. It reads none of the packs that hold them, so those may be damaged.
func (l *Leader) IsPublished(ctx context.Context, directory string, end uint64) (bool, error) {
	log, isValid := parseLogName(l.service.options.NodeID, filepath.Base(directory))
	if !isValid {
		return false, nil
	}
	offset, err := stream.ReadPublishedOffset(ctx, l.service.options.Store, log.Stream, log.Epoch)
	return err == nil && end <= offset, err
}
