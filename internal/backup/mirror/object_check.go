package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// objectChecker reads every object that the manifests of the copier's target reference, and replaces the damaged
// ones from its source. The references have the checksums, so the source needs no trust and no particular state.
type objectChecker struct {
	*copier
	isDryRun                   bool
	checkedCount, checkedBytes atomic.Int64
}

// damagedObject is an object that the target lacks, or has with other content.
type damagedObject struct {
	verify.Object
	code failure.Code
	// isReplaced is set if the source has the object. A dry run has not written it.
	isReplaced bool
	// isMarked is set if the manifest that references the object records its damage, or is an inherited branch.
	isMarked bool
}

// tenantCheck is the work of an objectChecker on one tenant. As a store, it reads each replaced object from the
// source, so that a dry run also finds the entries of a damaged archive or chunk list.
type tenantCheck struct {
	objectstore.Store
	checker *objectChecker

	mutex sync.Mutex
	// damaged has nil for an intact object, and no entry for one that is not checked yet.
	damaged map[string]*damagedObject
	// isMarked is written only between the concurrent checks.
	isMarked map[string]bool
}

func (c *objectChecker) newTenantCheck() *tenantCheck {
	return &tenantCheck{Store: c.target, checker: c, damaged: map[string]*damagedObject{}, isMarked: map[string]bool{}}
}

// checkTenant returns, by key, the damaged objects of m, which is a manifest of the target, and of its branches.
func (c *objectChecker) checkTenant(ctx context.Context, m *manifest.Manifest) (found []damagedObject, _ error) {
	check := c.newTenantCheck()
	for {
		objects, err := check.listObjects(ctx, m)
		if err != nil {
			return nil, err
		}
		unchecked := slices.DeleteFunc(slices.Collect(maps.Values(objects)), func(object verify.Object) bool {
			_, isChecked := check.damaged[object.Key]
			return isChecked
		})
		if err := parallel.ForEach(ctx, unchecked, objectConcurrency, check.checkObject); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(unchecked, func(object verify.Object) bool { return object.IsUnreadableList }) {
			continue // A replaced list has further entries.
		}
		for _, key := range slices.Sorted(maps.Keys(check.damaged)) {
			if object := check.damaged[key]; object != nil {
				found = append(found, *object)
			}
		}
		return c.dropUnreferenced(ctx, m.Tenant, found)
	}
}

// listObjects ignores the damage marks of m, which would hide the generations of an archive that is back.
func (c *tenantCheck) listObjects(ctx context.Context, m *manifest.Manifest) (objectSet, error) {
	objects, manifests, inherited := objectSet{}, []*manifest.Manifest{m}, []*manifest.Manifest(nil)
	for _, branch := range m.ListBranches() {
		if branch.HasExpired(m) {
			continue
		}
		former, err := catalog.ReadBranch(ctx, c, m.Tenant, branch.Revision)
		switch {
		case failure.IsDamage(err):
			err = c.addBranchRecord(ctx, objects, m.Tenant, branch)
		case err == nil && slices.Contains(m.Branches, branch):
			inherited = append(inherited, former.Manifest)
		case err == nil:
			manifests = append(manifests, former.Manifest)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, listed := range slices.Concat(manifests, inherited) {
		unmarked, referenced := *listed, objectSet{}
		unmarked.Damaged = nil
		if err := referenced.addObjects(ctx, c, &unmarked, nil); err != nil {
			return nil, err
		}
		for key, object := range referenced {
			// No owner verifies or marks an object that only an inherited branch has.
			_, isListed := objects[key]
			isKnown := isKnownDamage(listed, object) || !isListed && slices.Contains(inherited, listed)
			objects[key], c.isMarked[key] = object, c.isMarked[key] || isKnown
		}
	}
	return objects, nil
}

// addBranchRecord adds the record of branch as an unreadable list. No manifest has its checksum, so
// that is taken from the source's record, which validates itself. It is zero if the source has none.
func (c *tenantCheck) addBranchRecord(
	ctx context.Context, objects objectSet, id chain.TenantID, branch manifest.Branch,
) error {
	ref := chain.ObjectRef{Key: catalog.BranchKey(id, branch.Revision)}
	former, err := catalog.ReadBranch(ctx, c.checker.source, id, branch.Revision)
	if err == nil && former.Manifest.Compacted == branch.Last {
		ref = chain.NewObjectRef(ref.Key, former.EncodeCopy())
	}
	objects[ref.Key] = verify.Object{ObjectRef: ref, IsUnreadableList: true}
	return verify.Findings{}.AddDamage(err)
}

func (c *tenantCheck) checkObject(ctx context.Context, object verify.Object) error {
	var result *damagedObject
	err := c.checker.withMemory(ctx, object.Size, func() error {
		existing, err := objectstore.GetValidated(ctx, c.checker.target, object.Key, object.CheckContent)
		if err = objectstore.ClassifyReadError(object.Key, err); !failure.IsDamage(err) {
			return err
		}
		result = &damagedObject{Object: object, code: failure.CodeOf(err), isMarked: c.isMarked[object.Key]}
		data, err := objectstore.GetVerified(ctx, c.checker.source, object.ObjectRef)
		if failure.IsDamage(err) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the replacement of %s: %w", object.Key, err)
		}
		if result.isReplaced = true; c.checker.isDryRun {
			return nil
		}
		return c.checker.putObject(ctx, object.Key, data, existing.ETag)
	})
	c.checker.checkedCount.Add(1)
	progress.Report(ctx, "checking", c.checker.checkedBytes.Add(object.Size), 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.damaged[object.Key] = result
	return err
}

// Get implements objectstore.Store.
func (c *tenantCheck) Get(ctx context.Context, key string) (objectstore.Object, error) {
	c.mutex.Lock()
	object := c.damaged[key]
	c.mutex.Unlock()
	if object != nil && object.isReplaced {
		return c.checker.source.Get(ctx, key)
	}
	return c.Store.Get(ctx, key)
}

// dropUnreferenced removes from found what the current manifest of id does not reference. The check of a large tenant
// can outlast the grace period of an object, and the orphan sweep deletes one that it has put back for that reason.
func (c *objectChecker) dropUnreferenced(
	ctx context.Context, id chain.TenantID, found []damagedObject,
) ([]damagedObject, error) {
	if len(found) == 0 {
		return nil, nil
	}
	current, err := catalog.ReadManifest(ctx, c.target, id)
	if errors.Is(err, objectstore.ErrNotFound) {
		return found, nil
	} else if err != nil {
		return nil, err
	}
	check := c.newTenantCheck()
	for _, object := range found {
		check.damaged[object.Key] = &object
	}
	referenced, err := check.listObjects(ctx, current.Manifest)
	return slices.DeleteFunc(found, func(object damagedObject) bool {
		_, isReferenced := referenced[object.Key]
		return !isReferenced && !layout.MirrorBranch.Matches(object.Key)
	}), err
}
