package auditstore

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Copier keeps the audit log of a mirror current. One goroutine uses it at a time.
type Copier struct {
	Source, Target Store

	// headers caches those of the Target's objects. A damaged object has nil.
	headers map[string]*Header
	// damagedKeys has the objects of the Source that have been reported.
	damagedKeys sync.Map
}

// CopyObjects gives the Target every object of the Source. It deletes one that the Source lacks only if another
// in the Target replaces it, or if it has expired before now, so the Target keeps what the Source loses.
func (c *Copier) CopyObjects(ctx context.Context, now time.Time) error {
	copied, err := listObjects(ctx, c.Target, c.Target.Kind.FormatKey(), "")
	if err != nil {
		return err
	}
	originals, err := listObjects(ctx, c.Source, c.Source.Kind.FormatKey(), "")
	if err != nil {
		return err
	}
	isCopied, isOriginal := indexKeys(copied), indexKeys(originals)
	var mutex sync.Mutex
	missing := slices.DeleteFunc(originals, func(o object) bool { return isCopied[o.key] })
	err = parallel.ForEach(ctx, missing, readConcurrency, func(ctx context.Context, original object) error {
		_, data, err := readObject(ctx, c.Source, original.key)
		if failure.IsDamage(err) {
			// A merge has moved the records of a missing object, and the next pass finds them.
			if failure.CodeOf(err) == failure.ObjectCorrupt {
				c.reportDamage(original.key, err)
			}
			return nil
		} else if err != nil {
			return err
		}
		if _, err := c.Target.Put(ctx, original.key, data, objectstore.PutOptions{IfAbsent: true}); !errors.Is(err, objectstore.ErrPreconditionFailed) && err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		copied = append(copied, original)
		return nil
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(c.headers, func(key string, _ *Header) bool { return !isCopied[key] })
	return c.deleteRedundant(ctx, copied, isOriginal, now)
}

func (c *Copier) reportDamage(key string, err error) {
	if _, isReported := c.damagedKeys.LoadOrStore(key, true); !isReported {
		slog.Error("the mirror omits a damaged object of the source's audit log", "error", err)
	}
}

func indexKeys(objects []object) map[string]bool {
	keys := make(map[string]bool, len(objects))
	for _, listed := range objects {
		keys[listed.key] = true
	}
	return keys
}

func (c *Copier) deleteRedundant(ctx context.Context, copied []object, isOriginal map[string]bool, now time.Time) error {
	extras := slices.DeleteFunc(slices.Clone(copied), func(o object) bool { return isOriginal[o.key] })
	isReplaced := map[string]bool{}
	for _, merged := range copied {
		mayReplace := func(extra object) bool {
			return merged.level > extra.level && merged.firstTime <= extra.firstTime && extra.lastTime <= merged.lastTime
		}
		if !slices.ContainsFunc(extras, mayReplace) {
			continue
		}
		header, err := c.readHeader(ctx, merged.key)
		if err != nil {
			return err
		} else if header != nil {
			for _, key := range header.Replaces {
				isReplaced[key] = true
			}
		}
	}
	var keys []string
	for _, extra := range extras {
		if !isReplaced[extra.key] {
			header, err := c.readHeader(ctx, extra.key)
			if err != nil {
				return err
			} else if header == nil || !header.KeepUntil.Before(now) {
				continue
			}
		}
		keys = append(keys, extra.key)
	}
	return deletion.Delete(ctx, c.Target, proof.New(layout.DeleteMergedOrExpired, keys...))
}

// readHeader returns nil for a damaged object of the Target.
func (c *Copier) readHeader(ctx context.Context, key string) (*Header, error) {
	header, isCached := c.headers[key]
	if isCached {
		return header, nil
	}
	content, _, err := readObject(ctx, c.Target, key)
	if err == nil {
		header = new(content.Header)
	} else if !failure.IsDamage(err) {
		return nil, err
	}
	if c.headers == nil {
		c.headers = map[string]*Header{}
	}
	c.headers[key] = header
	return header, nil
}
