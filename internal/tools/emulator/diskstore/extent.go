package diskstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	stagingDirectory = "staged-extents"
	extentDirectory  = "extents"
	// idAlphabet is that of rand.Text. Each first character has a subdirectory,
	// because the kernel creates only one file at a time in a directory.
	idAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
)

// Extent is one immutable file. Its name is random, so no object name reaches a path.
type Extent struct {
	ID   string `json:"id"`
	Size int64  `json:"size"`
}

func (s *Store) getStagingPath(id string) string {
	return filepath.Join(s.directory, stagingDirectory, id[:1], id)
}

func (s *Store) getExtentPath(id string) string {
	return filepath.Join(s.directory, extentDirectory, id[:1], id)
}

// prepareDirectories also removes the uploads that the previous process did not complete.
func (s *Store) prepareDirectories() error {
	err := os.RemoveAll(filepath.Join(s.directory, stagingDirectory))
	for _, character := range idAlphabet {
		for _, parent := range []string{stagingDirectory, extentDirectory} {
			err = cmp.Or(err, os.MkdirAll(filepath.Join(s.directory, parent, string(character)), 0o700))
		}
	}
	return cmp.Or(err, s.syncDirectory(filepath.Join(s.directory, extentDirectory)), s.syncDirectory(s.directory))
}

func (s *Store) syncDirectory(directory string) error {
	if !s.options.Sync {
		return nil
	}
	return vfs.OS.Sync(directory)
}

// FormatETag returns the ETag of content with the given hash. It has the form of a multipart
// upload's, because clients take 32 hexadecimal digits for an MD5 and check the content against it.
func FormatETag(hash xxh3.Uint128) string { return fmt.Sprintf(`"%x-1"`, hash.Bytes()) }

// Stage returns an object with the content that write produces. Pass it to Put or Discard.
func (s *Store) Stage(write func(io.Writer) error) (*Object, error) {
	id := rand.Text()
	file, err := os.Create(s.getStagingPath(id))
	if err != nil {
		return nil, err
	}
	hasher := xxh3.New()
	if err = write(io.MultiWriter(file, hasher)); err == nil && s.options.Sync {
		err = file.Sync()
	}
	size, seekErr := file.Seek(0, io.SeekCurrent)
	object := &Object{ETag: FormatETag(hasher.Sum128()), Extents: []Extent{{ID: id, Size: size}}}
	if err = cmp.Or(err, seekErr, file.Close()); err != nil {
		s.Discard(object)
		return nil, err
	}
	return object, nil
}

// Discard removes the files of a staged object.
func (s *Store) Discard(object *Object) {
	for _, extent := range object.Extents {
		removeFile(s.getStagingPath(extent.ID))
	}
}

func (s *Store) publishExtents(extents []Extent) error {
	for _, extent := range extents {
		path := s.getExtentPath(extent.ID)
		if err := cmp.Or(os.Rename(s.getStagingPath(extent.ID), path), s.syncDirectory(filepath.Dir(path))); err != nil {
			return err
		}
		s.writeback.addFile(path, extent.Size)
	}
	return nil
}

func (s *Store) removeExtents(extents []Extent) {
	for _, extent := range extents {
		removeFile(s.getExtentPath(extent.ID))
	}
}

// removeFile only logs a failure, because an unreferenced file affects no result.
func removeFile(path string) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		slog.Warn("cannot remove an unreferenced extent", "error", err)
	}
}

// Reader reads the content of one version of an object. If that version is replaced
// meanwhile, reading continues, but fails on reaching another extent.
type Reader struct {
	*Object
	store     *Store
	file      *os.File
	fileIndex int
}

// OpenReader opens the object with name, or returns fs.ErrNotExist.
func (s *Store) OpenReader(name string) (*Reader, error) {
	for previousID := ""; ; {
		object, err := s.Get(name)
		if err != nil {
			return nil, err
		}
		file, err := os.Open(s.getExtentPath(object.Extents[0].ID))
		if err == nil {
			return &Reader{Object: object, store: s, file: file}, nil
		}
		if object.Extents[0].ID == previousID {
			return nil, err
		}
		previousID = object.Extents[0].ID // The object may have been replaced after Get.
	}
}

// CopyRange writes length bytes at offset to destination, by sendfile if that is a socket.
func (r *Reader) CopyRange(destination io.Writer, offset, length int64) error {
	for index, extent := range r.Extents {
		if count := min(length, extent.Size-offset); count > 0 {
			if err := r.copyFromExtent(destination, index, offset, count); err != nil {
				return err
			}
			length -= count
		}
		offset = max(0, offset-extent.Size)
	}
	return nil
}

func (r *Reader) copyFromExtent(destination io.Writer, index int, offset, length int64) error {
	if index != r.fileIndex {
		file, err := os.Open(r.store.getExtentPath(r.Extents[index].ID))
		if err != nil {
			return err
		}
		r.file.Close()
		r.file, r.fileIndex = file, index
	}
	if _, err := r.file.Seek(offset, io.SeekStart); err != nil {
		return err
	}
	_, err := io.CopyN(destination, r.file, length)
	return err
}

// Close releases the open file.
func (r *Reader) Close() error { return r.file.Close() }
