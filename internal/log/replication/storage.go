package replication

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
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
	// retained has the closed logs that precede file, in order. They count for no quorum, and only repair packs.
	retained atomic.Pointer[[]*logfile.Log]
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

// loadCopy returns the copy with a new load ID. An unreadable copy is
// empty, unless the cause is temporary: the leader resets an empty copy.
func (c *copyStorage) loadCopy(log protocol.LogID) (*protocol.Copy, error) {
	c.closeFile()
	var metadata protocol.Metadata
	err := retryLoad(func() (err error) {
		if metadata, err = c.readMetadata(log); err == nil {
			err = c.disk.Sync(c.directory) // A killed process may not have fsynced its rename.
		}
		if err == nil {
			err = c.loadRetainedFiles(metadata.Base)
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

func (c *copyStorage) getLogDirectory(base uint64) string {
	return filepath.Join(c.directory, fmt.Sprintf("%020d", base))
}

// loadRetainedFiles opens the logs that precede the one at base. The next reset removes a damaged one.
func (c *copyStorage) loadRetainedFiles(base uint64) error {
	names, err := listSubdirectories(c.disk, c.directory)
	var files []*logfile.Log
	for _, name := range names {
		if start, parseErr := strconv.ParseUint(name, 10, 64); parseErr == nil && start < base {
			if file, openErr := logfile.Open(c.disk, c.getLogDirectory(start), start); openErr == nil {
				_ = file.Close() // Nothing was appended.
				files = append(files, file)
			} else if logfile.IsResourceShortage(openErr) {
				return openErr
			}
		}
	}
	c.retained.Store(&files)
	return err
}

func (c *copyStorage) listRetainedFiles() []*logfile.Log {
	if files := c.retained.Load(); files != nil {
		return slices.Clip(*files)
	}
	return nil
}

// retainFile closes the current log, which stays readable.
func (c *copyStorage) retainFile() {
	if file := c.file.Load(); file != nil {
		c.retained.Store(new(append(c.listRetainedFiles(), file)))
	}
	c.closeFile()
}

// findFile returns the first log that ends above offset, or else the current one, which may be nil.
func (c *copyStorage) findFile(offset uint64) *logfile.Log {
	current := c.file.Load() // retainFile may move it meanwhile.
	for _, file := range c.listRetainedFiles() {
		if offset < file.End() {
			return file
		}
	}
	return current
}

func (c *copyStorage) openFile(base uint64) error {
	file, err := logfile.Open(c.disk, c.getLogDirectory(base), base)
	c.file.Store(file)
	return err
}

func (c *copyStorage) closeFile() {
	if file := c.file.Swap(nil); file != nil {
		_ = file.Close() // Every acknowledged frame is already fsynced.
	}
}

func (c *copyStorage) trimFile(offset uint64) error {
	for files := c.listRetainedFiles(); len(files) > 0; files = files[1:] {
		if offset < files[0].End() {
			return files[0].TrimBefore(offset)
		}
		c.retained.Store(new(files[1:]))
		if err := files[0].RemoveFiles(); err != nil {
			return err
		}
	}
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
		if err := c.resetFile(work.Metadata.Base, work.TrimBefore); err != nil {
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

// resetFile starts a log at base, above the end of the current one. It keeps the frames from trimOffset on.
func (c *copyStorage) resetFile(base, trimOffset uint64) error {
	c.retainFile()
	if err := c.trimFile(trimOffset); err != nil {
		return err
	}
	entries, err := c.disk.ReadDir(c.directory)
	for _, entry := range entries {
		path := filepath.Join(c.directory, entry.Name())
		isRetained := slices.ContainsFunc(c.listRetainedFiles(), func(file *logfile.Log) bool { return file.Directory() == path })
		if entry.Name() != metadataFileName && !isRetained {
			err = errors.Join(err, c.disk.RemoveAll(path))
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
	if file != nil && request.Offset < file.Start() {
		reply.Start = file.Start()
	} else if file != nil {
		var err error
		if reply.Frames, err = file.ReadFrames(request.Offset, int(min(cmp.Or(request.Synced, batchBytes), batchBytes))); err != nil {
			slog.Warn("reading a log copy for recovery failed", "log", request.Log, "error", err)
		}
		if logfile.IsTemporary(err) {
			return nil
		}
	}
	return []protocol.Message{reply}
}
