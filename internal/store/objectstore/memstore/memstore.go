// Package memstore is an in-memory objectstore.Store for tests. It starts no
// goroutine and does no I/O, so it works under testing/synctest.
package memstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// The actions of Store.Damage.
const (
	DamageDelete   = "delete"
	DamageTruncate = "truncate"
	DamageFlip     = "flip"
	// DamageUnreadable makes reads of the content fail with objectstore.ErrUnreadable until an overwrite
	// or DamageMakeReadable. DamageMetadata also makes Head and every conditional Put fail.
	DamageUnreadable   = "unreadable"
	DamageMetadata     = "metadata"
	DamageMakeReadable = "make_readable"
)

var errDamaged = errors.New("the stored object is damaged")

// Request identifies a call to a Hook. Method is PUT, GET, HEAD, LIST or
// DELETE. Key is the prefix for LIST. Delete makes one Request per key.
type Request struct {
	Method string
	Key    string
}

// Hook intercepts a request, and its result is the request's. apply performs the
// request; for a PUT or DELETE it may also be called after the Hook has returned.
type Hook func(ctx context.Context, request Request, apply func() error) error

type object struct {
	data []byte
	info objectstore.ObjectInfo
	// readFailure is DamageUnreadable, DamageMetadata or empty.
	readFailure string
}

// Store is an in-memory object store. As in S3, equal content has equal ETags.
type Store struct {
	mutex   sync.Mutex
	objects map[string]object
	hook    Hook
	stats   objectstore.Stats
}

var _ objectstore.Store = (*Store)(nil)

// New returns an empty Store.
func New() *Store {
	return &Store{objects: map[string]object{}, stats: objectstore.Stats{Requests: map[string]int64{}}}
}

// SetHook routes later requests through hook; nil removes it. No lock is held while it runs.
func (s *Store) SetHook(hook Hook) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hook = hook
}

// execute runs operation under the mutex, through the hook.
func (s *Store) execute(ctx context.Context, method, key string, operation func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	s.mutex.Lock()
	s.stats.Requests[method]++
	hook := s.hook
	s.mutex.Unlock()
	apply := func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err := operation(); err != nil {
			return fmt.Errorf("%s %s: %w", method, key, err)
		}
		return nil
	}
	if hook == nil {
		return apply()
	}
	return hook(ctx, Request{Method: method, Key: key}, apply)
}

func (s *Store) readObject(ctx context.Context, method, key string, read func(object) error) error {
	return s.execute(ctx, method, key, func() error {
		current, exists := s.objects[key]
		if !exists {
			return objectstore.ErrNotFound
		}
		if current.readFailure == DamageMetadata || current.readFailure != "" && method == objectstore.MethodGet {
			return objectstore.NewUnreadableError(key, errDamaged)
		}
		return read(current)
	})
}

func newObject(key string, data []byte) object {
	etag := strconv.Quote(chain.HashBytes(data).String())
	return object{
		data: bytes.Clone(data),
		info: objectstore.ObjectInfo{Key: key, Size: int64(len(data)), ETag: etag, LastModified: time.Now()},
	}
}

// Put implements objectstore.Store.
func (s *Store) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	next := newObject(key, data)
	err := s.execute(ctx, objectstore.MethodPut, key, func() error {
		s.stats.BytesSent += next.info.Size
		current, exists := s.objects[key]
		switch {
		case options.IfMatch == objectstore.UnknownETag:
		case current.readFailure == DamageMetadata && (options.IfAbsent || options.IfMatch != ""):
			return failure.Errorf(failure.Unavailable, "%w", errDamaged)
		case options.IfAbsent && exists || options.IfMatch != "" && options.IfMatch != current.info.ETag:
			return objectstore.ErrPreconditionFailed
		}
		s.objects[key] = next
		return nil
	})
	if err != nil {
		return "", err
	}
	return next.info.ETag, nil
}

// AddShared stores an object without copying or hashing data, which must never change afterwards.
func (s *Store) AddShared(data []byte, info objectstore.ObjectInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.objects[info.Key] = object{data: data, info: info}
}

// Get implements objectstore.Store.
func (s *Store) Get(ctx context.Context, key string) (result objectstore.Object, err error) {
	err = s.readObject(ctx, objectstore.MethodGet, key, func(current object) error {
		s.stats.BytesReceived += current.info.Size
		result = objectstore.Object{Data: bytes.Clone(current.data), ETag: current.info.ETag}
		return nil
	})
	return result, err
}

// ReadRange implements objectstore.Store.
func (s *Store) ReadRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	return s.readObject(ctx, objectstore.MethodGet, key, func(current object) error {
		if offset < 0 || offset > current.info.Size-int64(len(buffer)) {
			return objectstore.ErrInvalidRange
		}
		s.stats.BytesReceived += int64(copy(buffer, current.data[offset:]))
		return nil
	})
}

// Head implements objectstore.Store.
func (s *Store) Head(ctx context.Context, key string) (info objectstore.ObjectInfo, err error) {
	err = s.readObject(ctx, objectstore.MethodHead, key, func(current object) error {
		info = current.info
		return nil
	})
	return info, err
}

// List implements objectstore.Store.
func (s *Store) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	return func(yield func(objectstore.ObjectInfo, error) bool) {
		var infos []objectstore.ObjectInfo
		err := s.execute(ctx, objectstore.MethodList, prefix, func() error {
			for key, current := range s.objects {
				if strings.HasPrefix(key, prefix) && key > startAfter {
					infos = append(infos, current.info)
				}
			}
			return nil
		})
		if err != nil {
			yield(objectstore.ObjectInfo{}, err)
			return
		}
		slices.SortFunc(infos, func(a, b objectstore.ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
		for _, info := range infos {
			if !yield(info, nil) {
				return
			}
		}
	}
}

// Delete implements objectstore.Store.
func (s *Store) Delete(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		err := s.execute(ctx, objectstore.MethodDelete, key, func() error {
			delete(s.objects, key)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// BucketKey returns key unchanged: a Store has no prefix.
func (s *Store) BucketKey(key string) string { return key }

// Keys returns all keys in order, without calling the hook.
func (s *Store) Keys() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}

// Damage deletes the object at key, truncates it to half, flips its middle byte, or changes its readability.
// As with corruption at rest, a flip keeps the ETag.
func (s *Store) Damage(key, action string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, exists := s.objects[key]
	middle := len(current.data) / 2
	switch {
	case !exists:
		return fmt.Errorf("damage %s: %w", key, objectstore.ErrNotFound)
	case action == DamageDelete:
		delete(s.objects, key)
	case action == DamageTruncate:
		s.objects[key] = newObject(key, current.data[:middle])
	case action == DamageFlip && len(current.data) > 0:
		data := bytes.Clone(current.data)
		data[middle] ^= 0xff
		current.data = data
		s.objects[key] = current
	case action == DamageUnreadable, action == DamageMetadata:
		current.readFailure = action
		s.objects[key] = current
	case action == DamageMakeReadable:
		current.readFailure = ""
		s.objects[key] = current
	default:
		return fmt.Errorf("damage %s: action %q does not apply", key, action)
	}
	return nil
}

// Stats returns the request and byte counts so far.
func (s *Store) Stats() objectstore.Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats := s.stats
	stats.Requests = maps.Clone(stats.Requests)
	return stats
}

// CheckChecksums implements objectstore.Store. No transfer can change an upload.
func (*Store) CheckChecksums(context.Context) (isValidated bool, _ error) { return true, nil }
