package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

const (
	logNameFormat = "%010d-%010d"
	logNameLength = 21
)

// OwnLogDirectory returns the directory of this node's copy of its own log. The caller trims and removes it.
func (s *Service) OwnLogDirectory(id chain.StreamID, epoch uint64) string {
	return filepath.Join(s.getOwnLogsDirectory(), formatLogName(protocol.LogID{Stream: id, Epoch: epoch}))
}

func (s *Service) getOwnLogsDirectory() string { return filepath.Join(s.options.Directory, "log") }

func (s *Service) getReplicasDirectory() string {
	return filepath.Join(s.options.Directory, "replicas")
}

func (s *Service) getQuarantineDirectory() string {
	return filepath.Join(s.options.Directory, "quarantine")
}

func formatLogName(log protocol.LogID) string {
	return fmt.Sprintf(logNameFormat, log.Stream.Number, log.Epoch)
}

func parseLogName(owner, name string) (log protocol.LogID, isValid bool) {
	log.Stream.Node = owner
	_, err := fmt.Sscanf(name, logNameFormat, &log.Stream.Number, &log.Epoch)
	return log, err == nil && formatLogName(log) == name
}

func formatCopyName(log protocol.LogID) string {
	return url.PathEscape(log.Stream.Node) + "-" + formatLogName(log)
}

func parseCopyName(name string) (log protocol.LogID, isValid bool) {
	separator := len(name) - logNameLength - 1
	if separator <= 0 {
		return log, false
	}
	owner, err := url.PathUnescape(name[:separator])
	log, isValid = parseLogName(owner, name[separator+1:])
	return log, isValid && err == nil && formatCopyName(log) == name
}

// listSubdirectories returns the sorted names of the directories in parent, which may be absent.
func listSubdirectories(disk vfs.FS, parent string) (names []string, err error) {
	entries, err := disk.ReadDir(parent)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, nil
}
