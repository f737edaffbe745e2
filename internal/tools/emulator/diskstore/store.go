// Package diskstore holds the emulator's objects: content in immutable files, and
// an ordered index in bbolt. Opening it takes constant time and memory.
package diskstore

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	bolt "go.etcd.io/bbolt"

	"bilberry.dev/bilberry/internal/base/vfs"
)

var (
	objectsTable = []byte("objects")
	usageTable   = []byte("usage")
)

// Object is the index entry of one object.
type Object struct {
	ETag     string    `json:"etag"`
	Modified time.Time `json:"modified"`
	// Extents are concatenated to form the content.
	Extents []Extent `json:"extents"`
	// Headers holds the content type and the user metadata.
	Headers map[string]string `json:"headers,omitempty"`
	// ReadFailure, if not empty, names the way in which reads of the content are made to fail.
	ReadFailure string `json:"read_failure,omitempty"`
}

// UnmarshalJSON adds the suffix of FormatETag to an ETag that was stored without it.
func (o *Object) UnmarshalJSON(encoded []byte) error {
	type fields Object
	err := json.Unmarshal(encoded, (*fields)(o))
	if start, isQuoted := strings.CutSuffix(o.ETag, `"`); isQuoted && !strings.Contains(start, "-") {
		o.ETag = start + `-1"`
	}
	return err
}

// Size returns the length of the content.
func (o *Object) Size() (size int64) {
	for _, extent := range o.Extents {
		size += extent.Size
	}
	return size
}

// Usage is the amount of stored data.
type Usage struct {
	BytesStored int64 `json:"bytes_stored"`
	ObjectCount int64 `json:"object_count"`
}

// Options configures a Store.
type Options struct {
	// Sync makes changes survive power loss as well as a process crash.
	Sync bool
	// ClassifyName returns the non-empty category under which an object's Usage is counted.
	ClassifyName func(name string) string
}

// Store maps names to objects. It is safe for concurrent use.
type Store struct {
	directory string
	options   Options
	index     *bolt.DB

	writeback     *writebackQueue
	stopWriteback context.CancelFunc
}

// Open opens or creates the store in directory, which one process may use at a time.
func Open(directory string, options Options) (*Store, error) {
	if err := vfs.CreateDirectory(vfs.OS, directory); err != nil {
		return nil, err
	}
	index, err := bolt.Open(filepath.Join(directory, "index.db"), 0o600,
		&bolt.Options{Timeout: 2 * time.Second, NoSync: !options.Sync, NoGrowSync: !options.Sync, FreelistType: bolt.FreelistMapType})
	if err != nil {
		return nil, fmt.Errorf("open the index in %s, which another emulator may be using: %w", directory, err)
	}
	store := &Store{directory: directory, options: options, index: index}
	err = index.Update(func(transaction *bolt.Tx) error {
		_, objectsErr := transaction.CreateBucketIfNotExists(objectsTable)
		_, usageErr := transaction.CreateBucketIfNotExists(usageTable)
		return cmp.Or(objectsErr, usageErr, store.prepareDirectories())
	})
	if err != nil {
		return nil, errors.Join(err, index.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	store.writeback, store.stopWriteback = startWriteback(ctx, vfs.OS), cancel
	return store, nil
}

// Close releases the directory.
func (s *Store) Close() error {
	s.stopWriteback()
	return s.index.Close()
}

// readEntry returns nil if name is absent.
func readEntry[T any](table *bolt.Bucket, name string) (*T, error) {
	encoded := table.Get([]byte(name))
	if encoded == nil {
		return nil, nil
	}
	entry := new(T)
	return entry, json.Unmarshal(encoded, entry)
}

// writeEntry deletes name if entry is nil.
func writeEntry[T any](table *bolt.Bucket, name string, entry *T) error {
	if entry == nil {
		return table.Delete([]byte(name))
	}
	encoded, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	return table.Put([]byte(name), encoded)
}

// Get returns the object with name, or fs.ErrNotExist.
func (s *Store) Get(name string) (object *Object, err error) {
	err = s.index.View(func(transaction *bolt.Tx) error {
		object, err = readEntry[Object](transaction.Bucket(objectsTable), name)
		return err
	})
	if err == nil && object == nil {
		return nil, fs.ErrNotExist
	}
	return object, err
}

// Put replaces the object with name by next if check accepts the current one, which
// is nil if absent. It consumes the staged extents of next whatever the result.
func (s *Store) Put(name string, next *Object, check func(current *Object) error) error {
	err := s.publishExtents(next.Extents)
	if err == nil {
		err = s.replaceObjects([]string{name}, next, check)
	}
	if err != nil {
		s.removeExtents(next.Extents)
	}
	return err
}

// Delete removes the objects with names. An absent one is not an error.
func (s *Store) Delete(names ...string) error {
	return s.replaceObjects(names, nil, func(*Object) error { return nil })
}

func (s *Store) replaceObjects(names []string, next *Object, check func(*Object) error) error {
	var obsolete []Extent
	err := s.index.Update(func(transaction *bolt.Tx) error {
		objects := transaction.Bucket(objectsTable)
		for _, name := range names {
			current, err := readEntry[Object](objects, name)
			if err = cmp.Or(err, check(current)); err != nil {
				return err
			}
			if current != nil {
				obsolete = append(obsolete, current.Extents...)
			}
			if err := cmp.Or(writeEntry(objects, name, next), s.updateUsage(transaction, name, current, next)); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		s.removeExtents(obsolete)
	}
	return err
}

func (s *Store) updateUsage(transaction *bolt.Tx, name string, current, next *Object) error {
	table, category := transaction.Bucket(usageTable), s.options.ClassifyName(name)
	usage, err := readEntry[Usage](table, category)
	if err != nil {
		return err
	}
	usage = cmp.Or(usage, &Usage{})
	if current != nil {
		usage.ObjectCount--
		usage.BytesStored -= current.Size()
	}
	if next != nil {
		usage.ObjectCount++
		usage.BytesStored += next.Size()
	}
	return writeEntry(table, category, usage)
}

// ReadUsage returns the usage by category.
func (s *Store) ReadUsage() (map[string]Usage, error) {
	result := map[string]Usage{}
	err := s.index.View(func(transaction *bolt.Tx) error {
		return transaction.Bucket(usageTable).ForEach(func(category, encoded []byte) error {
			var usage Usage
			err := json.Unmarshal(encoded, &usage)
			result[string(category)] = usage
			return err
		})
	})
	return result, err
}

// Scan calls visit for the first object whose name is at least start. visit returns
// the next start, or "" to stop, and must not call the Store.
func (s *Store) Scan(start string, visit func(name string, object *Object) (nextStart string)) error {
	return s.index.View(func(transaction *bolt.Tx) error {
		cursor := transaction.Bucket(objectsTable).Cursor()
		for {
			name, encoded := cursor.Seek([]byte(start))
			if name == nil {
				return nil
			}
			var object Object
			if err := json.Unmarshal(encoded, &object); err != nil {
				return err
			}
			if start = visit(string(name), &object); start == "" {
				return nil
			}
		}
	})
}
