package audit

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	// reservedBytes of each file stay allocated, so that a full disk refuses no deletion, move or revocation.
	reservedBytes = 128 << 10
	// maxSpoolBytes bounds the records that wait for the store.
	maxSpoolBytes = 64 << 20
	checksumWidth = 16
)

// spoolFile holds lines of a hexadecimal checksum and a record, and zeros after them.
type spoolFile struct {
	path      string
	file      vfs.File // nil until it could be opened
	usedBytes int64
}

// spool keeps records on disk until the store has them. One file takes new records while the other is uploaded.
type spool struct {
	files vfs.FS

	mutex          sync.Mutex
	active, sealed *spoolFile
	isClosed       bool
}

func newSpool(files vfs.FS, pathPrefix string) *spool {
	return &spool{files: files, active: &spoolFile{path: pathPrefix + ".0"}, sealed: &spoolFile{path: pathPrefix + ".1"}}
}

// openFile makes target usable. The caller holds the mutex.
func (s *spool) openFile(target *spoolFile) error {
	if s.isClosed {
		return os.ErrClosed
	} else if target.file != nil {
		return nil
	}
	file, err := s.files.OpenFile(target.path, os.O_RDWR|os.O_CREATE)
	if err != nil {
		return err
	}
	content, err := vfs.ReadFile(s.files, target.path)
	if err == nil && len(content) < reservedBytes {
		// Without the reserve, a record still fits unless the disk is full.
		_ = file.Allocate(vfs.ExtendSize, 0, reservedBytes)
		err = s.files.Sync(filepath.Dir(target.path))
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	target.file, target.usedBytes = file, int64(len(bytes.TrimRight(content, "\x00")))
	return nil
}

func formatChecksum(record []byte) []byte { return fmt.Appendf(nil, "%016x", xxh3.Hash(record)) }

// appendRecord returns once record is fsynced. It refuses one that would leave over limitBytes waiting.
func (s *spool) appendRecord(record []byte, limitBytes int64) error {
	// The first line break ends a line that a crash has torn.
	line := bytes.Join([][]byte{{'\n'}, formatChecksum(record), record, {'\n'}}, nil)
	file, err := s.writeLine(line, limitBytes)
	if err != nil {
		return err
	}
	return file.SyncData()
}

func (s *spool) writeLine(line []byte, limitBytes int64) (vfs.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target := s.active
	if err := s.openFile(target); err != nil {
		return nil, err
	}
	if usedBytes := target.usedBytes + s.sealed.usedBytes; usedBytes+int64(len(line)) > limitBytes {
		return nil, failure.Errorf(failure.BacklogFull, "%d bytes of audit records wait for the object store, and the limit is %d", usedBytes, limitBytes)
	}
	if _, err := target.file.WriteAt(line, target.usedBytes); err != nil {
		return nil, err
	}
	target.usedBytes += int64(len(line))
	return target.file, nil
}

// seal returns the file to upload: that of a failed upload, or else the active one. It is nil if both are empty.
// isLast is set unless the other file has records too. Only one goroutine may be between seal and clear.
func (s *spool) seal() (sealed *spoolFile, isLast bool, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := errors.Join(s.openFile(s.active), s.openFile(s.sealed)); err != nil {
		return nil, false, err
	}
	if s.sealed.usedBytes == 0 {
		if s.active.usedBytes == 0 {
			return nil, true, nil
		}
		s.active, s.sealed = s.sealed, s.active
	}
	return s.sealed, s.active.usedBytes == 0, nil
}

// readRecords returns the intact records of a sealed file.
func (f *spoolFile) readRecords() (records [][]byte, _ error) {
	content := make([]byte, f.usedBytes)
	if _, err := f.file.ReadAt(content, 0); err != nil {
		return nil, err
	}
	for line := range bytes.FieldsFuncSeq(content, func(r rune) bool { return r == '\n' || r == 0 }) {
		if len(line) > checksumWidth && bytes.Equal(line[:checksumWidth], formatChecksum(line[checksumWidth:])) {
			records = append(records, line[checksumWidth:])
		} else {
			slog.Warn("skipping a torn or damaged audit record", "path", f.path, "bytes", len(line))
		}
	}
	return records, nil
}

// clear empties the sealed file, whose records the store has. It needs no fsync: a record that returns is a duplicate.
func (s *spool) clear(sealed *spoolFile) error {
	if sealed.usedBytes > reservedBytes {
		if err := sealed.file.Truncate(reservedBytes); err != nil {
			return err
		}
	}
	_, err := sealed.file.WriteAt(make([]byte, min(sealed.usedBytes, reservedBytes)), 0)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sealed.usedBytes = 0
	return err
}

func (s *spool) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	for _, target := range []*spoolFile{s.active, s.sealed} {
		if target.file != nil {
			_ = target.file.Close() // Every record has been fsynced.
		}
	}
}
