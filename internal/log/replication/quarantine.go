package replication

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const quarantineReportName = "report.json"

// quarantineReport describes what a copy holds beyond a seal that accepted loss.
type quarantineReport struct {
	Owner      string `json:"owner"`
	Stream     uint64 `json:"stream"`
	Epoch      uint64 `json:"epoch"`
	SealOffset uint64 `json:"seal_offset"`
	EndOffset  uint64 `json:"end_offset"`
	// Tenants covers the frames from SealOffset up to the first damaged one, which Damage describes.
	Tenants map[chain.TenantID]commitRange `json:"tenants"`
	Damage  string                         `json:"damage,omitempty"`
}

type commitRange struct {
	FirstTxid chain.Txid `json:"first_txid"`
	LastTxid  chain.Txid `json:"last_txid"`
	FirstTime time.Time  `json:"first_time"`
	LastTime  time.Time  `json:"last_time"`
}

// ListQuarantinedLogs returns the directories of the log copies that hold commits
// beyond a seal that accepted loss. They stay until an operator removes them.
func (s *Service) ListQuarantinedLogs() ([]string, error) {
	names, err := listSubdirectories(s.options.FS, s.getQuarantineDirectory())
	if err != nil {
		return nil, fmt.Errorf("list the quarantined log copies: %w", err)
	}
	for index, name := range names {
		names[index] = filepath.Join(s.getQuarantineDirectory(), name)
	}
	return names, nil
}

// quarantineOwnLogs moves the earlier logs of this node that hold lost commits
// out of the reach of package nodelog, which would discard those commits as void.
func (s *Service) quarantineOwnLogs(ctx context.Context, next protocol.LogID) error {
	names, err := listSubdirectories(s.options.FS, s.getOwnLogsDirectory())
	if err != nil {
		return err
	}
	indexes := map[chain.StreamID]pack.Index{}
	for _, name := range names {
		log, isValid := parseLogName(s.options.NodeID, name)
		if !isValid || log == next {
			continue
		}
		index, isKnown := indexes[log.Stream]
		if !isKnown {
			index, err = stream.ReadIndex(ctx, s.options.Store, log.Stream)
			if err != nil && !errors.Is(err, objectstore.ErrNotFound) && !failure.IsDamage(err) {
				return err
			}
			indexes[log.Stream] = index
		}
		directory := s.OwnLogDirectory(log.Stream, log.Epoch)
		destination, err := s.quarantineLostCommits(&index, log, directory)
		if err != nil {
			return err
		}
		if destination == "" {
			continue
		}
		// The records below the seal may be needed for a repair. A full disk must not keep the node from starting.
		end, _ := index.FindUnprovedEnd(log.Epoch)
		if err := copyFrames(s.options.FS, destination, directory, end); err != nil {
			slog.Warn("records below the seal remain only in the quarantine", "log", log, "error", err)
		}
	}
	return nil
}

// copyFrames creates a log in the directory destination with the frames of that in source below the offset end.
func copyFrames(disk vfs.FS, source, destination string, end uint64) (err error) {
	original, err := logfile.Open(disk, source, 0)
	if err != nil {
		return err
	}
	defer original.Close()
	copied, err := logfile.Open(disk, destination, original.Start())
	if err != nil {
		return err
	}
	for end = min(end, original.End()); err == nil && copied.End() < end; {
		var frames []byte
		if frames, err = original.ReadFrames(copied.End(), int(min(end-copied.End(), batchBytes))); err == nil {
			err = copied.AppendFrames(frames)
		}
		if err == nil {
			_, err = copied.Sync()
		}
	}
	return errors.Join(err, copied.Close())
}

// quarantineLostCommits moves directory, which holds the log files of a copy, to the quarantine if it
// has commits that the seal in index gave up. Beyond a proved end, no commit was acknowledged.
// It returns the new path, or "" if it has moved nothing.
func (s *Service) quarantineLostCommits(index *pack.Index, log protocol.LogID, directory string) (string, error) {
	end, isUnproved := index.FindUnprovedEnd(log.Epoch)
	if !isUnproved {
		return "", nil
	}
	report := quarantineReport{
		Owner: log.Stream.Node, Stream: log.Stream.Number, Epoch: log.Epoch,
		SealOffset: end, Tenants: map[chain.TenantID]commitRange{},
	}
	if err := report.addCommits(s.options.FS, directory); errors.Is(err, logfile.ErrCorruptFrame) {
		report.Damage = err.Error()
	} else if err != nil || len(report.Tenants) == 0 {
		return "", err
	}
	// The nonce separates copies of one log from several images of a disk.
	destination := filepath.Join(s.getQuarantineDirectory(), fmt.Sprintf("%s-%016x", formatCopyName(log), generateNonce()))
	if err := moveWithReport(s.options.FS, directory, destination, report); err != nil {
		return "", fmt.Errorf("quarantine the copy of %s: %w", log, err)
	}
	slog.Error("a log copy holds commits beyond a seal that gave it up; it is kept until an operator removes it",
		"log", log, "directory", destination, "tenant_count", len(report.Tenants))
	return destination, nil
}

func (r *quarantineReport) addCommits(disk vfs.FS, directory string) error {
	file, err := logfile.Open(disk, directory, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	r.EndOffset = file.End()
	for entry, err := range nodelog.ReadEntries(file.ReadFrames, max(r.SealOffset, file.Start()), file.End()) {
		if err != nil {
			return err
		}
		if record := &entry.Record; entry.Kind == nodelog.KindRecord && record.Final {
			commits, isKnown := r.Tenants[entry.Tenant]
			if commits.LastTxid, commits.LastTime = record.Txid, record.Time.AsTime(); !isKnown {
				commits.FirstTxid, commits.FirstTime = commits.LastTxid, commits.LastTime
			}
			r.Tenants[entry.Tenant] = commits
		}
	}
	return nil
}

func moveWithReport(disk vfs.FS, source, destination string, report quarantineReport) error {
	err := vfs.ReplaceFile(disk, filepath.Join(source, quarantineReportName), func(file vfs.File) error {
		encoder := json.NewEncoder(file)
		encoder.SetIndent("", "  ")
		return encoder.Encode(report)
	})
	if err != nil {
		return err
	}
	if err := vfs.CreateDirectory(disk, filepath.Dir(destination)); err != nil {
		return err
	}
	if err := disk.Rename(source, destination); err != nil {
		return err
	}
	return errors.Join(disk.Sync(filepath.Dir(destination)), disk.Sync(filepath.Dir(source)))
}
