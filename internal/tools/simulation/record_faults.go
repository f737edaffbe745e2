package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const (
	// promotionTimeout bounds a promotion that other faults hold up.
	promotionTimeout = 40 * time.Second
	// recordRewriteTimeout is how long running nodes have to rewrite a lost cluster record.
	recordRewriteTimeout = 15 * time.Second
)

var errCommitWithheld = errors.New("the simulation withholds the commit of the promotion")

// uncommittedSource is the source of a promotion that runs beforeCommit in place of the write that retires it.
type uncommittedSource struct {
	objectstore.Store
	beforeCommit func()
}

func (s uncommittedSource) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if strings.HasPrefix(key, clusterrecord.Key) && bytes.Contains(data, []byte(clusterrecord.StateRetired)) {
		s.beforeCommit()
		return "", errCommitWithheld
	}
	return s.Store.Put(ctx, key, data, options)
}

// rehearsePromotion runs `store promote` up to its commit point, checks the copy and aborts. The other checks need one store.
func (a actor) rehearsePromotion() injection {
	store, err := a.cluster.OpenStore(a.lifetime)
	stored, readErr := clusterrecord.Read(a.lifetime, a.cluster.CloneStore())
	if err != nil || readErr != nil {
		return injection{}
	}
	target, source := memstore.New(), storemove.Bucket{URL: stored.URLs[0], Store: store}
	promotion := storemove.Promotion{
		Source:      storemove.Bucket{URL: source.URL, Store: uncommittedSource{store, func() { a.checkPromotedCopy(target) }}},
		Target:      storemove.Bucket{URL: "s3://target", Store: target},
		StopTimeout: promotionTimeout / 2,
	}
	ctx, cancel := context.WithTimeout(a.lifetime, promotionTimeout)
	defer cancel()
	a.trace.Printf("fault", "begin a promotion")
	_, err = promotion.Run(ctx)
	return injection{description: fmt.Sprintf("a promotion has ended: %v", err), heal: func() {
		// A store fault may have failed the command's own abort, and may end only after this heal.
		go func() {
			for a.lifetime.Err() == nil {
				if _, err := storemove.AbortPromotion(a.lifetime, source); err == nil {
					return
				}
				contextutil.Sleep(a.lifetime, time.Second)
			}
		}()
	}}
}

// isCopyOf reports whether copied has the bytes of original, apart from the branches that a promotion adds.
func isCopyOf(original, copied *catalog.Stored) bool {
	inherited := copied.Manifest.Clone()
	inherited.Branches = inherited.Branches[:min(len(inherited.Branches), len(original.Manifest.Branches))]
	data, err := manifest.Encode(inherited)
	return bytes.Equal(original.Data, copied.Data) || err == nil && bytes.Equal(original.Data, data)
}

// checkPromotedCopy reports a manifest or pack that the source has at the commit point or soon after, and target lacks.
func (a actor) checkPromotedCopy(target *memstore.Store) {
	// The delayed write of a killed process was never acknowledged.
	if slices.ContainsFunc(a.cluster.Machines, (*cluster.Machine).HasDelayedStoreRequests) {
		return
	}
	time.Sleep(3 * time.Second)
	a.recorder.addCount("promotion.checked")
	source, copiedKeys := a.cluster.CloneStore(), target.Keys()
	for _, key := range source.Keys() {
		if id, isTenantKey := parseTenantID(key); isTenantKey && strings.HasSuffix(key, "/manifest.1") {
			original, originalErr := catalog.ReadManifest(a.lifetime, source, id)
			copied, copiedErr := catalog.ReadManifest(a.lifetime, target, id)
			if originalErr == nil && (copiedErr != nil || !isCopyOf(original, copied)) {
				a.recorder.reportViolation("promotion_incomplete", "the target lacks revision %d of %s", original.Revision, key)
			}
		} else if strings.Contains(key, "/packs/") && !slices.Contains(copiedKeys, key) {
			a.recorder.reportViolation("promotion_incomplete", "the target lacks %s", key)
		}
	}
}

// loseClusterRecord deletes both copies of the record and perhaps an anchor. It puts
// the record back if no node rewrites it, since a later fault may erase every disk.
func (a actor) loseClusterRecord() injection {
	store := a.cluster.CloneStore()
	if !a.isRecordQuiet(store, clusterrecord.Key) {
		return injection{}
	}
	lost := lostRecord{clusterrecord.Key, map[string][]byte{}}
	keys := register.CopyKeys(clusterrecord.Key)
	for _, key := range keys {
		object, _ := store.Get(a.lifetime, key)
		lost.versions[key] = object.Data
	}
	if a.random.IntN(2) == 0 {
		keys = append(keys, clusterrecord.GetAnchorKeys()[0])
	}
	for _, key := range keys {
		a.oracle.BeforeObjectDamage(cluster.KeyPrefix + key)
		_ = a.cluster.Store.Damage(emulator.Damage{Key: cluster.KeyPrefix + key, Action: emulator.DamageDelete}) // The anchor may be lost already.
	}
	a.trace.Printf("fault", "delete %q", keys)
	time.Sleep(recordRewriteTimeout)
	a.lostRecords = append(a.lostRecords, lost)
	return injection{description: "the cluster record was lost"}
}
