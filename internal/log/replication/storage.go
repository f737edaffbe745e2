package replication

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

const (
	metadataFileName = "metadata"
	// maxLoadAttempts tells a transient I/O error from an unreadable copy, which counts as empty.
	maxLoadAttempts = 3
)

// retryLoad repeats load after an I/O error. A failed fsync is safe to repeat, because logfile.Open
// first rewrites the frames that are not known to be durable.
func retryLoad(load func() error) (err error) {
	for range maxLoadAttempts {
		if err = load(); err == nil || errors.Is(err, fs.ErrNotExist) || logfile.IsResourceShortage(err) {
			break
		}
	}
	return err
}

// copyStorage is the directory of a replica copy: the metadata file, and a log
// in a subdirectory named after Metadata.Base, so that one rename resets the copy.
type copyStorage struct {
	disk      vfs.FS
	directory string
	file      atomic.Pointer[logfile.Log]
}

// readMetadata returns fs.ErrNotExist if there is no copy. Frames outlive a damaged or missing metadata
// file: without its fence and proofs the copy is like one that was rolled back, which the protocol tolerates.
func (c *copyStorage) readMetadata(log protocol.LogID) (protocol.Metadata, error) {
	var metadata protocol.Metadata
	data, err := vfs.ReadFile(c.disk, filepath.Join(c.directory, metadataFileName))
	if err == nil {
		metadata, err = protocol.DecodeMetadata(data)
	}
	if err == nil || logfile.IsResourceShortage(err) {
		return metadata, err
	}
	names, listErr := listSubdirectories(c.disk, c.directory)
	if listErr != nil || len(names) == 0 {
		return metadata, cmp.Or(listErr, err)
	}
	slog.Warn("the metadata of a replica copy is unreadable; its frames are used", "log", log, "error", err)
	base, err := strconv.ParseUint(names[len(names)-1], 10, 64)
	return protocol.Metadata{Log: log, Base: base}, err
}

// loadCopy returns a new incarnation of the copy. An unreadable copy is
// empty, unless the cause is temporary: the leader resets an empty copy.
func (c *copyStorage) loadCopy(log protocol.LogID) (*protocol.Copy, error) {
	c.closeFile()
	var metadata protocol.Metadata
	err := retryLoad(func() (err error) {
		if metadata, err = c.readMetadata(log); err == nil {
			err = c.disk.Sync(c.directory) // A killed process may not have fsynced its rename.
		}
		if err == nil {
			err = c.openFile(metadata.Base)
		}
		return err
	})
	if logfile.IsResourceShortage(err) {
		return nil, err
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("unreadable replica copy counts as empty", "log", log, "error", err)
		}
		return protocol.NewCopy(log, generateNonce()), nil
	}
	file := c.file.Load()
	return protocol.LoadCopy(metadata, file.Start(), file.End(), generateNonce()), nil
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

func (c *copyStorage) trimFile(offset uint64) error {
	if file := c.file.Load(); file != nil {
		return file.TrimBefore(offset)
	}
	return nil
}

func (c *copyStorage) performWork(work protocol.DiskWork) error {
	if err := c.trimFile(work.TrimBefore); err != nil {
		return err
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

// answerRead replies to KindRead from file, which may be nil. A reply
// without frames states that the copy is damaged, so a temporary failure has none.
func answerRead(request protocol.Message, file *logfile.Log) []protocol.Message {
	reply := request.NewReply(protocol.KindFrames, 0)
	if file != nil {
		var err error
		if reply.Frames, err = file.ReadFrames(request.Offset, batchBytes); err != nil {
			slog.Warn("reading a log copy for recovery failed", "log", request.Log, "error", err)
		}
		if logfile.IsTemporary(err) {
			return nil
		}
	}
	return []protocol.Message{reply}
}
