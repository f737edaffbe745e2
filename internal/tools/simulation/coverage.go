package simulation

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/replay"
)

// sparseFileName exists beside a database that lacks pages.
const sparseFileName = pagestore.DatabaseFileName + ".sparse"

// ListRequiredCounts returns the names in Result.Counts that a campaign must reach: every fault, an acknowledged
// call of every kind, and the paths that are meant for large databases.
// Without them it would pass because it checks too little.
func ListRequiredCounts() []string {
	names := []string{
		"files_compared", "recoveries", "fault.triggered", "databases_checked",
		"sparse.write", "sparse.read", "sparse.crash", "standby.promoted", "layer.merged",
		"shared.held", "shared.released", "log.relocated", "claim.damaged_backup", "promotion.checked",
		"mirror.recovered", "dormant.entered", "dormant.claimed", "purge.completed",
	}
	for _, kind := range []history.Kind{
		history.Write, history.Read, history.Create, history.Import, history.Export, history.Download, history.Resolve,
		history.Fork, history.Restore, history.Delete, history.Move, history.Snapshot, history.Compact, history.Verify,
		history.Sync, history.Drain, history.AcceptLoss, history.RemoveNode, history.PastRead, history.Reset,
		history.RestorePublished, history.RestoreUndo, history.RestoreTime, history.RestoreClosedTime,
		history.RestoreMirrored,
	} {
		names = append(names, "call."+string(kind)+"."+string(history.Acknowledged))
	}
	for _, required := range listFaults() {
		names = append(names, "fault."+required.name)
	}
	for _, required := range listLastRounds() {
		names = append(names, "fault."+required.name)
	}
	if replay.IsEnabled {
		names = append(names, "rebalance.moved") // Only a slow disk causes it.
	}
	return names
}

// countSparseAccess counts an acknowledged statement of a tenant that has a sparse copy.
func (r *run) countSparseAccess(call *history.Call) {
	for _, machine := range r.cluster.Machines {
		if len(machine.ListFiles("tenants/"+call.Tenant.String()+"/"+sparseFileName)) == 0 {
			continue
		}
		if current := r.readManifest(call.Tenant); current != nil && current.Owner.Stream.Node == machine.ID {
			r.recorder.addCount("sparse." + string(call.Kind))
		}
	}
}

func (r *run) countSparseCrash(machine *cluster.Machine) {
	isSparse := func(path string) bool { return strings.HasSuffix(path, sparseFileName) }
	paths := slices.DeleteFunc(machine.ListFiles("tenants/"), func(path string) bool { return !isSparse(path) })
	if len(paths) > 0 {
		r.recorder.addCount("sparse.crash")
	}
	for _, sparsePath := range paths {
		claimed, _ := r.claims.Load(path.Base(path.Dir(sparsePath)))
		if current, _ := claimed.(*manifest.Manifest); current != nil && current.Owner.Stream.Node == machine.ID &&
			!current.IsShared() {
			r.recorder.addCount("claim.crash_before_hydration")
		}
	}
}

// countManifestChange counts the work that only the manifest shows.
func (r *run) countManifestChange(next *manifest.Manifest) {
	stored, isKnown := r.manifests.Swap(next.Tenant, next)
	if !isKnown {
		return
	}
	previous := stored.(*manifest.Manifest)
	if previous.Standby != "" && previous.Standby == next.Owner.Stream.Node {
		r.recorder.addCount("standby.promoted")
	}
	if next.IsDormant() && !previous.IsDormant() {
		r.recorder.addCount("dormant.entered")
	} else if previous.IsDormant() && !next.IsDormant() {
		r.recorder.addCount("dormant.claimed")
	}
	if len(next.Held) > len(previous.Held) {
		r.recorder.addCount("shared.held")
	}
	if len(next.Generations) == len(previous.Generations) && countLayers(next) < countLayers(previous) {
		r.recorder.addCount("layer.merged")
	}
}

func countLayers(current *manifest.Manifest) (count int) {
	for _, generation := range current.Generations {
		for _, ref := range generation.Segments {
			if ref.IsLayer() {
				count++
			}
		}
	}
	return count
}

func (r *run) countLogRecord(_, record string) {
	if strings.Contains(record, "rebalanced a tenant") {
		r.recorder.addCount("rebalance.moved")
	}
	var id chain.TenantID
	if match := claimPattern.FindStringSubmatch(record); match != nil && id.UnmarshalText([]byte(match[1])) == nil {
		r.countClaim(id)
	}
}

var claimPattern = regexp.MustCompile(`claimed a tenant.* tenant_id=(\w+)`)

// countClaim counts a claim of a tenant whose current generation has a damaged object.
func (r *run) countClaim(id chain.TenantID) {
	stored, _ := r.manifests.Load(id)
	current, _ := stored.(*manifest.Manifest)
	if current == nil || current.IsTombstone() {
		return
	}
	r.claims.Store(id.String(), current)
	generation := current.CurrentGeneration()
	for _, damage := range r.recorder.cloneFaults().Damages {
		isDamaged := func(ref segment.Ref) bool { return ref.Objects[0].Key == damage.Key }
		if strings.HasPrefix(damage.Key, snapshot.KeyPrefix(id)+generation.ID) || slices.ContainsFunc(generation.Segments, isDamaged) {
			r.recorder.addCount("claim.damaged_backup")
			return
		}
	}
}
