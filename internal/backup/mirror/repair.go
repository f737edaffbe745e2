package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// Repair copies the missing and damaged objects of Store back from From. It writes only bytes that have the checksum
// which a manifest of Store expects at their key, and never a record, so it needs no agreement with running nodes.
type Repair struct {
	Store, From objectstore.Store
	// Tenants selects every tenant of either store, and the logs of records, if it is empty.
	Tenants  []chain.TenantID
	IsDryRun bool

	// ignoresAbsentTenants skips the tenants of which Store has no state.
	ignoresAbsentTenants bool
}

// RepairReport is the result of a Repair.
type RepairReport struct {
	IsDryRun           bool  `json:"dry_run"`
	TenantCount        int   `json:"tenant_count"`
	CheckedObjectCount int64 `json:"checked_object_count"`
	CheckedBytes       int64 `json:"checked_bytes"`
	CopyReport
	// Tenants lists, by name, those with a finding.
	Tenants []TenantRepair `json:"tenants"`
	// LogObjects has the findings in the audit log, the usage records and the verification records.
	LogObjects []ObjectRepair `json:"log_objects"`
}

// TenantRepair has the findings of one tenant.
type TenantRepair struct {
	ID      chain.TenantID `json:"id"`
	Name    string         `json:"name"`
	Objects []ObjectRepair `json:"objects,omitempty"`
	// NeedsVerification is set if the manifest still marks an object that is back. The owner's next scrub notices that.
	NeedsVerification bool `json:"needs_verification"`
	// Error is why the tenant was not checked completely.
	Error string `json:"error,omitempty"`
}

// ObjectRepair is a missing or damaged object.
type ObjectRepair struct {
	Key  string       `json:"key"`
	Code failure.Code `json:"code"`
	// IsRepaired is false if the other store has no intact copy either. A dry run has not written it.
	IsRepaired bool `json:"repaired"`
	// IsMarked is set if the manifest already records the damage.
	IsMarked bool `json:"known_damage,omitempty"`
}

// listObjects returns each finding once, ordered by key. Tenants share the objects of mirrored streams.
func (r RepairReport) listObjects() []ObjectRepair {
	objects := slices.Clone(r.LogObjects)
	for _, tenant := range r.Tenants {
		objects = append(objects, tenant.Objects...)
	}
	return SortFindings(objects)
}

// SortFindings orders objects by key, and removes repeated keys.
func SortFindings(objects []ObjectRepair) []ObjectRepair {
	slices.SortStableFunc(objects, func(a, b ObjectRepair) int { return cmp.Compare(a.Key, b.Key) })
	return slices.CompactFunc(objects, func(a, b ObjectRepair) bool { return a.Key == b.Key })
}

// CheckTenants returns an error if a tenant was not checked completely.
func (r RepairReport) CheckTenants() error {
	for _, tenant := range r.Tenants {
		if tenant.Error != "" {
			return failure.Errorf(failure.Unavailable, "tenant %q (%s) was not checked: %s", tenant.Name, tenant.ID, tenant.Error)
		}
	}
	return nil
}

// CountObjects returns the numbers of damaged objects with and without an intact copy.
func (r RepairReport) CountObjects() (repairedCount, unrepairedCount int) {
	for _, object := range r.listObjects() {
		if object.IsRepaired {
			repairedCount++
		} else {
			unrepairedCount++
		}
	}
	return repairedCount, unrepairedCount
}

// Run checks every byte of the selected tenants. The failure of one tenant is only in the report.
func (r Repair) Run(ctx context.Context) (RepairReport, error) {
	isSameCluster, err := r.checkStores(ctx)
	if err != nil {
		return RepairReport{}, err
	}
	ids, err := r.listTenants(ctx)
	if err != nil {
		return RepairReport{}, err
	}
	checker := &objectChecker{copier: newCopier(r.From, r.Store), isDryRun: r.IsDryRun}
	report := RepairReport{IsDryRun: r.IsDryRun, TenantCount: len(ids), Tenants: []TenantRepair{}, LogObjects: []ObjectRepair{}}
	damagedPieces, err := r.repairPieces(ctx, checker)
	if err != nil {
		return RepairReport{}, err
	}
	var mutex sync.Mutex
	err = parallel.ForEach(ctx, ids, tenantConcurrency, func(ctx context.Context, id chain.TenantID) error {
		result := TenantRepair{ID: id, Objects: damagedPieces[id]}
		if err := r.repairTenant(ctx, checker, &result); err != nil {
			result.Error = err.Error()
		}
		if len(result.Objects) > 0 || result.NeedsVerification || result.Error != "" {
			mutex.Lock()
			defer mutex.Unlock()
			report.Tenants = append(report.Tenants, result)
		}
		return ctx.Err()
	})
	slices.SortFunc(report.Tenants, func(a, b TenantRepair) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID.String(), b.ID.String()))
	})
	report.CheckedObjectCount, report.CheckedBytes = checker.checkedCount.Load(), checker.checkedBytes.Load()
	report.CopyReport = checker.getReport()
	if err == nil && len(r.Tenants) == 0 {
		err = r.repairLogs(ctx, isSameCluster, &report)
	}
	return report, err
}

// repairPieces returns, by tenant, the damaged objects with the uncompacted commits of a mirror. Only packs of From replace them.
func (r Repair) repairPieces(ctx context.Context, checker *objectChecker) (map[chain.TenantID][]ObjectRepair, error) {
	record, err := clusterrecord.Read(ctx, r.Store)
	if clusterrecord.IsLost(err) || err == nil && record.State == clusterrecord.StateActive {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	streams, err := listMirroredStreams(ctx, r.Store)
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	findings := map[chain.TenantID][]ObjectRepair{}
	err = parallel.ForEach(ctx, slices.Collect(maps.Keys(streams)), streamConcurrency, func(ctx context.Context, id chain.StreamID) error {
		scrub := &pieceScrub{objectChecker: checker, id: id, tenants: r.Tenants}
		if err := scrub.run(ctx); err != nil {
			return fmt.Errorf("check the mirrored stream %s: %w", id, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, object := range scrub.found {
			for _, tenant := range object.tenants {
				findings[tenant] = append(findings[tenant], object.ObjectRepair)
			}
		}
		return nil
	})
	return findings, err
}

// checkStores accepts a store without a cluster record, such as an emptied bucket, if it has tenants.
// isSameCluster is false if one store may be a cluster that was recovered from the other, such as a drill.
func (r Repair) checkStores(ctx context.Context) (isSameCluster bool, _ error) {
	var records [2]clusterrecord.Stored
	for index, store := range []objectstore.Store{r.Store, r.From} {
		var err error
		if records[index], err = clusterrecord.Read(ctx, store); clusterrecord.IsLost(err) {
			err = catalog.CheckHasTenants(ctx, store)
		}
		if err != nil {
			return false, fmt.Errorf("%s: %w", []string{"--store", "--from"}[index], err)
		}
	}
	own, other := records[0], records[1]
	isRelated := own.ClusterID == "" || other.ClusterID == "" || own.ClusterID == other.ClusterID ||
		own.FormerClusterID == other.ClusterID || other.FormerClusterID == own.ClusterID
	isSameCluster = own.ClusterID == other.ClusterID || own.ClusterID == "" && other.FormerClusterID == ""
	switch {
	case !isRelated:
		return false, failure.Errorf(failure.Conflict, "--from belongs to cluster %s, expected a mirror or copy of cluster %s",
			other.ClusterID, own.ClusterID)
	case r.IsDryRun:
		return isSameCluster, nil
	case own.State != "" && !isMirrorable(own.State) && own.State != clusterrecord.StateRecovering:
		return false, failure.Errorf(failure.Conflict, "the state of --store is %s, expected %s, %s or %s",
			own.State, clusterrecord.StateActive, clusterrecord.StateMirror, clusterrecord.StateRecovering)
	}
	return isSameCluster, objectstore.CheckRequirements(ctx, r.Store)
}

func (r Repair) listTenants(ctx context.Context) ([]chain.TenantID, error) {
	ids := slices.Clone(r.Tenants)
	if len(ids) == 0 {
		for _, store := range []objectstore.Store{r.Store, r.From} {
			listed, err := catalog.ListTenantIDs(ctx, store)
			if ids = append(ids, listed...); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(ids, func(a, b chain.TenantID) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(ids), nil
}

func (r Repair) repairTenant(ctx context.Context, checker *objectChecker, result *TenantRepair) error {
	stored, err := catalog.ReadManifest(ctx, r.Store, result.ID)
	if failure.IsDamage(err) || err == nil && stored.Manifest.GetState() == manifest.Fence {
		if r.ignoresAbsentTenants {
			return nil
		}
		return r.reportLostManifest(ctx, result, err)
	} else if err != nil {
		return err
	}
	m := stored.Manifest
	if result.Name = m.Name; m.CheckNoUnknownFields() != nil {
		return m.CheckNoUnknownFields()
	}
	found, err := checker.checkTenant(ctx, m)
	if len(found) > 0 || err != nil {
		if isPurged, purgeErr := r.undoIfPurged(ctx, result.ID); isPurged || purgeErr != nil {
			return purgeErr
		}
	}
	if err != nil {
		return err
	}
	isUnrepaired := map[string]bool{}
	for _, object := range found {
		isUnrepaired[object.Key] = !object.isReplaced
		result.Objects = append(
			result.Objects,
			ObjectRepair{r.Store.BucketKey(object.Key), object.code, object.isReplaced, object.isMarked},
		)
	}
	for _, mark := range m.Damaged {
		if mark.Kind == manifest.KindPack {
			// A mirror has the pieces of a pack under other keys.
			result.Objects = append(result.Objects, ObjectRepair{Key: r.Store.BucketKey(mark.Key), Code: mark.Code, IsMarked: true})
		} else if !isUnrepaired[mark.Key] && m.Mirror == nil {
			result.NeedsVerification = true
		}
	}
	result.NeedsVerification = result.NeedsVerification || m.Mirror == nil && hasReturnedHeldObject(m, isUnrepaired)
	return nil
}

// hasReturnedHeldObject reports whether m records damage to a held object that is intact now.
func hasReturnedHeldObject(m *manifest.Manifest, isUnrepaired map[string]bool) bool {
	hasUnrepaired := map[string]bool{}
	for key := range isUnrepaired {
		hasUnrepaired[path.Dir(key)] = hasUnrepaired[path.Dir(key)] || isUnrepaired[key]
	}
	return slices.ContainsFunc(m.DamagedHeldKeys, func(key string) bool { return !isUnrepaired[key] }) ||
		slices.ContainsFunc(m.Held, func(held manifest.Generation) bool {
			return held.Superseded && held.Snapshot != nil && !hasUnrepaired[held.GetSnapshotDirectory()]
		})
}

// reportLostManifest copies none: an older manifest would give the later txids a second meaning, and undo revocations.
func (r Repair) reportLostManifest(ctx context.Context, result *TenantRepair, readErr error) error {
	other, err := catalog.ReadManifest(ctx, r.From, result.ID)
	switch {
	case errors.Is(err, objectstore.ErrNotFound) || err == nil && other.Manifest.IsTombstone():
		if errors.Is(readErr, objectstore.ErrNotFound) {
			return nil // A creation uploads objects before its manifest.
		}
		return readErr
	case err != nil:
		return fmt.Errorf("--from: %w", err)
	}
	result.Name = other.Manifest.Name
	return fmt.Errorf("the manifest %s is lost; repeat the repair once its owner has written it again, "+
		"or import what `restore id:%s` reads from the mirror",
		r.Store.BucketKey(register.CopyKeys(catalog.ManifestKey(result.ID))[0]), result.ID)
}
