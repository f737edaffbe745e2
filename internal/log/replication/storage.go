package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/url"
	"path/filepath"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

const metadataFileName = "metadata"

// copyStorage is the directory of a replica copy: the metadata file, and a log
// in a subdirectory named after Metadata.Base, so that one rename resets the copy.
type copyStorage struct {
	disk      vfs.FS
	directory string
	file      atomic.Pointer[logfile.Log]
	// syncFailure is set until the next reset: after a failed fsync, reads may return frames that are not on disk.
	syncFailure error
}

func (s *Service) getReplicasDirectory() string {
	return filepath.Join(s.options.Directory, "replicas")
}

func formatLogName(log protocol.LogID) string {
	return fmt.Sprintf("%010d-%010d", log.Stream.Number, log.Epoch)
}

func formatCopyName(log protocol.LogID) string {
	return url.PathEscape(log.Stream.Node) + "-" + formatLogName(log)
}

// listStoredCopies returns the logs with valid metadata, and removes the remains of interrupted creations and removals.
func listStoredCopies(disk vfs.FS, replicasDirectory string) ([]protocol.LogID, error) {
	entries, err := disk.ReadDir(replicasDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var logs []protocol.LogID
	for _, entry := range entries {
		directory := filepath.Join(replicasDirectory, entry.Name())
		metadata, err := readMetadata(disk, directory)
		switch {
		case err == nil:
			logs = append(logs, metadata.Log)
		case errors.Is(err, fs.ErrNotExist):
			err = disk.RemoveAll(directory)
		case errors.Is(err, chain.ErrMalformed):
			slog.Warn("replica copy with invalid metadata counts as empty", "directory", directory, "error", err)
			continue
		}
		if err != nil {
			return nil, err
		}
	}
	return logs, nil
}

func readMetadata(disk vfs.FS, directory string) (protocol.Metadata, error) {
	data, err := vfs.ReadFile(disk, filepath.Join(directory, metadataFileName))
	if err != nil {
		return protocol.Metadata{}, err
	}
	return protocol.DecodeMetadata(data)
}

// loadCopy returns a new incarnation of the copy. An unreadable copy is empty.
func (c *copyStorage) loadCopy(log protocol.LogID) *protocol.Copy {
	c.closeFile()
	metadata, err := readMetadata(c.disk, c.directory)
	if err == nil {
		err = errors.Join(c.syncFailure, c.disk.Sync(c.directory)) // A killed process may not have fsynced its rename.
	}
	if err == nil {
		err = c.openFile(metadata.Base)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("unreadable replica copy counts as empty", "log", log, "error", err)
		}
		return protocol.NewCopy(log, generateNonce())
	}
	file := c.file.Load()
	return protocol.LoadCopy(metadata, file.Start(), file.End(), generateNonce())
}

func (c *copyStorage) openFile(base uint64) error {
	file, err := logfile.Open(c.disk, filepath.Join(c.directory, fmt.Sprintf("%020d", base)), base)
	c.file.Store(file)
	return err
}

func (c *copyStorage) closeFile() {
	if file := c.file.Swap(nil); file != nil {
		_ = file.Close() // Every acknowledged frame is already fsynced.
	}
}

func (c *copyStorage) performWork(work protocol.DiskWork) error {
	if file := c.file.Load(); file != nil {
		if err := file.TrimBefore(work.TrimBefore); err != nil {
			return err
		}
	}
	if work.Metadata != nil {
		if err := c.writeMetadata(*work.Metadata); err != nil {
			return err
		}
	}
	if work.Reset {
		if err := c.resetFile(work.Metadata.Base); err != nil {
			return err
		}
	}
	file := c.file.Load()
	for _, frames := range work.Frames {
		if err := file.AppendFrames(frames); err != nil {
			return err
		}
	}
	_, err := file.Sync()
	if !errors.Is(err, logfile.ErrNoSpace) {
		c.syncFailure = err
	}
	return err
}

func (c *copyStorage) writeMetadata(metadata protocol.Metadata) error {
	if err := vfs.CreateDirectory(c.disk, c.directory); err != nil {
		return err
	}
	return vfs.ReplaceFile(c.disk, filepath.Join(c.directory, metadataFileName), func(file vfs.File) error {
		_, err := file.Write(protocol.EncodeMetadata(metadata))
		return err
	})
}

func (c *copyStorage) resetFile(base uint64) error {
	c.closeFile()
	entries, err := c.disk.ReadDir(c.directory)
	for _, entry := range entries {
		if entry.Name() != metadataFileName {
			err = errors.Join(err, c.disk.RemoveAll(filepath.Join(c.directory, entry.Name())))
		}
	}
	if err != nil {
		return err
	}
	return c.openFile(base)
}

// removeCopy removes the metadata first, so that a partly removed copy is empty.
func (c *copyStorage) removeCopy() error {
	return errors.Join(c.disk.RemoveAll(filepath.Join(c.directory, metadataFileName)), c.disk.RemoveAll(c.directory))
}

// answerRead replies to KindRead from file, which may be nil.
func answerRead(request protocol.Message, file *logfile.Log) protocol.Message {
	reply := request.NewReply(protocol.KindFrames, 0)
	if file != nil {
		var err error
		if reply.Frames, err = file.ReadFrames(request.Offset, batchBytes); err != nil {
			slog.Warn("reading a log copy for recovery failed", "log", request.Log, "error", err)
		}
	}
	return reply
}
