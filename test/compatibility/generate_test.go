package compatibility_test

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/timerecord"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/inspect"
)

var generatedName = flag.String("generate", "", "name of the directory in testdata to write")

// requiredFeatures are the results of listFeatures that a new fixture must have.
var requiredFeatures = []string{
	"segment", "snapshot", "archive", "pack", "manifest", "stream_index", "name_index", "node_index",
	"seal with a tail", "bulk segment", "level 1", "level 2", "level 3", "layer", "fork", "restore", "deleted tenant",
	"revoked token", "shared fork", "pin", "manifest_witness", "time_record", "uncertain times",
	"cluster_record", "cluster_anchor", "pack with times", "index with times", "pack with announcements",
	"dormant tenant", "dormant_entry", "commit summaries",
	"uncaptured period", "cut-over tenant", "watermark_record", "mark", "restore record", "lineage",
	"limits", "inherited limits", "fork slot", "archive size", "purged tenant", "purge_notice",
	"agent_tokens", "audit_object", "usage_checkpoint", "usage_summary", "verification_record",
	"link to a source", "pending rewrites", "log_inventory",
}

type generator struct {
	testCluster
	tenants map[string]*expectedTenant
	records expectedRecords
}

func TestGenerateFixture(t *testing.T) {
	if *generatedName == "" {
		t.Skip("run make compatibility-fixture")
	}
	g := &generator{testCluster: startCluster(t, t.TempDir(), "100ms"), tenants: map[string]*expectedTenant{}}
	g.writeSummarizedUsage()
	require.NoError(t, g.Stop())

	g.testCluster = startClusterWithDormancy(t, g.Directory, "100ms", "1s")
	g.purgeAsStaff()
	g.writeDormantTenant()
	g.writeCompactedHistory()
	g.killWithUnshippedLog()
	require.NoError(t, g.Stop())

	// The restart puts the unshipped log in seals. Later commits stay in packs.
	g.testCluster = startCluster(t, g.Directory, "24h")
	g.writeUncompactedHistory()
	g.writeFollowedTenants()
	g.writeMarks()
	g.writeTimeRecords()
	g.writeLimitedTenants()
	g.recordReports()
	g.killWithUnshippedLog()
	g.saveFixture(filepath.Join("testdata", *generatedName))
}

func (g *generator) recordState(name string) {
	if g.tenants[name] == nil {
		g.tenants[name] = new(expectedTenant)
	}
	g.tenants[name].States = append(g.tenants[name].States, g.exportState(name))
}

func (g *generator) commitSQL(name, sql string) {
	g.requireSuccess(g.admin.ExecuteSQL(g.t.Context(), name, sql))
	g.recordState(name)
}

func (g *generator) createTenant(name, owner string, options adminapi.CreateRequest) {
	g.requireSuccess(g.admin.CreateTenant(g.t.Context(), name, options))
	g.recordState(name)
	g.requireSuccess(g.admin.MoveTenant(g.t.Context(), name, owner))
	g.commitSQL(name, "CREATE TABLE items(id INTEGER PRIMARY KEY, payload)")
}

func (g *generator) insertRows(name string, rowCount int) {
	for range rowCount {
		g.commitSQL(name, insertSQL)
	}
}

func (g *generator) waitForCompaction(name string) {
	require.Eventually(g.t, func() bool {
		generations, err := g.admin.ListGenerations(g.t.Context(), name)
		if err != nil {
			return false
		}
		segments := generations[len(generations)-1].Segments
		return len(segments) > 0 && segments[len(segments)-1].ToTxid == g.tenants[name].getLastState().Txid
	}, time.Minute, 20*time.Millisecond)
}

func (g *generator) writeDormantTenant() {
	g.createTenant("dormant", "node-1", adminapi.CreateRequest{})
	g.requireSuccess(g.admin.DeleteTenant(g.t.Context(), "dormant"))
	g.tenants["dormant"].Deleted = true
	store := clustertest.OpenStore(g.t, g.Info.Store)
	require.Eventually(g.t, func() bool {
		current, err := catalog.ReadManifestByName(g.t.Context(), store, "dormant")
		return err == nil && current.IsDormant()
	}, time.Minute, 20*time.Millisecond)
}

func (g *generator) writeCompactedHistory() {
	ctx := g.t.Context()
	g.createTenant("archived", "node-2", adminapi.CreateRequest{PageSize: 512})
	for range 9 {
		g.insertRows("archived", 1)
		g.waitForCompaction("archived")
		g.requireSuccess(g.admin.SnapshotTenant(ctx, "archived"))
	}
	g.createTenant("levels", "node-1", adminapi.CreateRequest{})
	for range 8 { // Rewriting the same pages gives the layer runs of several patches.
		g.commitSQL("levels", "REPLACE INTO items VALUES (1, replace(hex(zeroblob(5000)), '0', hex(randomblob(4))))")
	}
	g.waitForCompaction("levels")
	g.requireSuccess(g.admin.CompactTenant(ctx, "levels"))
	for range 10 {
		g.insertRows("levels", 1)
		g.waitForCompaction("levels")
	}
}

func (g *generator) writeUncompactedHistory() {
	ctx := g.t.Context()
	g.insertRows("levels", 2)
	token, err := g.admin.CreateToken(ctx, "levels", adminapi.TokenRequest{Access: adminapi.AccessReadOnly})
	require.NoError(g.t, err)
	g.requireSuccess(g.admin.RevokeTokens(ctx, "levels", adminapi.RevokeRequest{ID: token.ID}))

	g.requireSuccess(g.admin.ForkTenant(ctx, "archived", "forked", chain.AtTxid(4)))
	g.recordState("forked")
	g.insertRows("forked", 2)
	g.restoreInPlace("forked", g.tenants["forked"].States[1].Txid)

	g.requireSuccess(g.admin.ForkTenantWithExpiry(ctx, "levels", "shared", chain.AtTxid(5), "168h"))
	g.recordState("shared")
	g.insertRows("shared", 2)
	g.tenants["shared"].Expiring = true

	g.requireSuccess(g.admin.ForkTenant(ctx, "archived", "reset", chain.AtTxid(4)))
	g.recordState("reset")
	g.requireSuccess(g.admin.ResetFork(ctx, "reset", chain.AtTxid(3)))
	g.recordState("reset")
	g.requireSuccess(g.admin.SyncTenant(ctx, "reset"))
	g.requireSuccess(g.admin.CompactTenant(ctx, "reset"))

	// The move passes on a write that takes no txid.
	g.createTenant("rewritten", "node-1", adminapi.CreateRequest{})
	g.insertRows("rewritten", 1)
	g.requireSuccess(g.admin.ExecuteSQL(ctx, "rewritten", "UPDATE items SET payload = payload"))
	g.requireSuccess(g.admin.MoveTenant(ctx, "rewritten", "node-2"))

	// This restore switches, so its txid is the base of a generation with reason rewind.
	g.createTenant("switched", "node-2", adminapi.CreateRequest{})
	g.commitSQL("switched", "INSERT INTO items(payload) VALUES (hex(zeroblob(150000)))")
	g.commitSQL("switched", "UPDATE items SET payload = replace(payload, '0', '1')")
	g.restoreInPlace("switched", 2)
	g.insertRows("switched", 2)

	// A transaction of this size is uploaded as a level-0 segment instead of in a pack.
	g.createTenant("bulk", "node-3", adminapi.CreateRequest{PageSize: 65536, AutoVacuum: 1})
	g.commitSQL("bulk", "INSERT INTO items(payload) VALUES (hex(zeroblob(2500000)))")
	g.commitSQL("bulk", "DELETE FROM items")

	g.createTenant("deleted", "node-2", adminapi.CreateRequest{})
	g.insertRows("deleted", 1)
	g.requireSuccess(g.admin.DeleteTenant(ctx, "deleted"))
	g.tenants["deleted"].Deleted = true
}

// writeTimeRecords gives one tenant a record and its copy in the manifest, and another only a record.
func (g *generator) writeTimeRecords() {
	g.recordUncertainCommit("levels")
	g.requireSuccess(g.admin.VerifyTenant(g.t.Context(), "levels"))
	g.recordUncertainCommit("archived")
}

// recordUncertainCommit acts as a recovery before format 5 which finds that the time of the last commit may be 1 ns ahead.
func (g *generator) recordUncertainCommit(name string) {
	ctx, cancel := context.WithCancel(g.t.Context())
	defer cancel()
	store := clustertest.OpenStore(g.t, g.Info.Store)
	id, err := catalog.ResolveName(ctx, store, name)
	require.NoError(g.t, err)
	commitTime := chain.TimeOf(g.tenants[name].getLastState().Timestamp)
	late := clock.UncertainRange{First: commitTime, Last: commitTime, Offset: -time.Nanosecond, Until: commitTime}
	require.NoError(g.t, timerecord.AddRanges(ctx, store, id, []clock.UncertainRange{late}))
	g.tenants[name].UncertainTime = commitTime - 1
}

func (g *generator) killWithUnshippedLog() {
	var liveNames []string
	for name, tenant := range g.tenants {
		if tenant.PublishedTxid = tenant.getLastState().Txid; !tenant.Deleted && !tenant.Following {
			g.requireSuccess(g.admin.SyncTenant(g.t.Context(), name))
			if !tenant.isReadOnly() {
				liveNames = append(liveNames, name)
			}
		}
	}
	require.NoError(g.t, g.Emulator.SetFaults(g.t.Context(), 1, emulator.Rule{Fault: emulator.FaultUnavailable}))
	for _, name := range liveNames {
		for range 2 {
			g.insertRows(name, 1)
			g.tenants[name].UnshippedTxids = append(g.tenants[name].UnshippedTxids, g.tenants[name].getLastState().Txid)
		}
	}
	g.requireSuccess(g.connectWithToken(g.records.StaffToken.Token).ExecuteSQL(g.t.Context(), "levels", unshippedStaffSQL))
	g.killNodes()
	require.NoError(g.t, g.Stores[0].Restart(g.t.Context())) // Ends the fault and the requests in flight.
}

func listFeatures(report inspect.Report) []string {
	features := []string{report.Kind}
	addIf := func(condition bool, feature string) {
		if condition {
			features = append(features, feature)
		}
	}
	switch content := report.Content.(type) {
	case pack.Index:
		addIf(content.Times != nil, "index with times")
	case *pack.Pack:
		addIf(content.Times != nil, "pack with times")
		addIf(len(content.Announcements) > 0, "pack with announcements")
		addIf(content.SealedIndex != nil && len(content.Events) > 0, "seal with a tail")
		for _, event := range content.Events {
			addIf(event.Segment != nil, "bulk segment")
		}
	case *manifest.Manifest:
		addIf(content.IsDeleted(), "deleted tenant")
		addIf(content.IsDormant(), "dormant tenant")
		addIf(content.IsShared(), "shared fork")
		addIf(len(content.ListForkPins()) > 0, "pin")
		addIf(len(content.Pins) > len(content.ListForkPins()), "mark")
		addIf(len(content.Restores) > 0, "restore record")
		addIf(content.Lineage != nil, "lineage")
		addIf(slices.ContainsFunc(content.GetLineage().Links, func(link manifest.Link) bool { return link.HasSourceTxid }), "link to a source")
		addIf(content.PendingRewrites.Changes != nil, "pending rewrites")
		addIf(content.Limits.MaxSizeBytes > 0, "limits")
		addIf(content.Limits.InheritsMaxSize, "inherited limits")
		addIf(len(content.ForkSlots) > 0, "fork slot")
		addIf(len(content.Archives) > 0 && content.Archives[0].StoredBytes > 0, "archive size")
		addIf(content.IsPurged(), "purged tenant")
		addIf(content.IsFollowing() && len(content.Source.Periods) > 0, "uncaptured period")
		addIf(content.Source != nil && content.Source.IsCutOver, "cut-over tenant")
		addIf(len(content.UncertainTimes) > 0, "uncertain times")
		addIf(len(content.Tokens.Revoked) > 0, "revoked token")
		for _, generation := range content.Generations {
			features = append(features, generation.Reason)
			for _, ref := range generation.Segments {
				features = append(features, fmt.Sprint("level ", ref.Level))
				addIf(ref.IsLayer(), "layer")
				addIf(ref.Layer.Bounds != "", "commit summaries")
			}
		}
	}
	return features
}

func (g *generator) addObjects(archive *zip.Writer) error {
	store := clustertest.OpenStore(g.t, g.Info.Store)
	var features []string
	for info, err := range store.List(g.t.Context(), "", "") {
		require.NoError(g.t, err)
		report, inspectErr := inspect.DescribeObject(g.t.Context(), store, info.Key)
		object, getErr := store.Get(g.t.Context(), info.Key)
		file, createErr := archive.Create(info.Key)
		require.NoError(g.t, errors.Join(inspectErr, getErr, createErr))
		g.requireSuccess(file.Write(object.Data))
		features = append(features, listFeatures(report)...)
	}
	for _, feature := range requiredFeatures {
		if !slices.Contains(features, feature) {
			return fmt.Errorf("the generated store has no %s", feature)
		}
	}
	return nil
}

func (g *generator) buildArchive(addFiles func(*zip.Writer) error) []byte {
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	require.NoError(g.t, errors.Join(addFiles(archive), archive.Close()))
	return content.Bytes()
}

func (g *generator) saveFixture(directory string) {
	expected, err := json.MarshalIndent(g.tenants, "", " ")
	require.NoError(g.t, err)
	records, err := json.MarshalIndent(g.records, "", " ")
	require.NoError(g.t, err)
	files := map[string][]byte{
		expectedFileName: append(expected, '\n'), recordsFileName: append(records, '\n'), storeArchiveName: g.buildArchive(g.addObjects),
	}
	for _, node := range g.Nodes {
		files[node.ID+".zip"] = g.buildArchive(func(archive *zip.Writer) error { return archive.AddFS(os.DirFS(node.DataDir)) })
	}
	g.addMirrorArchives(files)
	require.NoError(g.t, os.MkdirAll(directory, 0o755))
	for name, content := range files {
		require.NoError(g.t, os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
}
