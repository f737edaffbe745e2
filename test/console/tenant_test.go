package console_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// fixture is a cluster with the tenant shop.
type fixture struct {
	*devcluster.Cluster
	t     *testing.T
	admin *client.Client
	// consoleURL is that of a node that does not own shop.
	consoleURL string
}

type exportedState struct {
	adminapi.Receipt
	content []byte
}

func startFixture(t *testing.T) *fixture {
	return startFixtureWith(t, devcluster.Options{Settings: map[string]string{"failover_timeout": "1h"}})
}

func startFixtureWith(t *testing.T, options devcluster.Options) *fixture {
	cluster := clustertest.Start(t, options)
	f := &fixture{Cluster: cluster, t: t, admin: client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})}
	status, err := f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	for _, node := range f.Nodes {
		if node.ID != status.Owner {
			f.consoleURL = node.URL
		}
	}
	f.executeSQL("CREATE TABLE orders(id INTEGER PRIMARY KEY, payload)")
	return f
}

// openPage signs in on the page with the URL fragment.
func (f *fixture) openPage(fragment string) *browser {
	b := openBrowser(f.t, f.consoleURL+fragment)
	b.signIn(f.Info.AdminToken)
	return b
}

func (f *fixture) exportTenant(name string) exportedState {
	var content bytes.Buffer
	receipt, err := f.admin.ExportTenant(f.t.Context(), name, &content)
	require.NoError(f.t, err)
	return exportedState{receipt, content.Bytes()}
}

func (f *fixture) executeSQL(sql string) exportedState {
	_, err := f.admin.ExecuteSQL(f.t.Context(), "shop", sql)
	require.NoError(f.t, err)
	return f.exportTenant("shop")
}

// writeSegment commits rowCount transactions at an uneven rate and compacts them.
func (f *fixture) writeSegment(rowCount int) (last exportedState) {
	for index := range rowCount {
		last = f.executeSQL("INSERT INTO orders(payload) VALUES (randomblob(100))")
		time.Sleep(time.Duration(index%60) * 500 * time.Microsecond)
	}
	_, err := f.admin.SyncTenant(f.t.Context(), "shop")
	require.NoError(f.t, err)
	_, err = f.admin.CompactTenant(f.t.Context(), "shop")
	require.NoError(f.t, err)
	return last
}

func (b *browser) waitForDownload(name string) string {
	path := filepath.Join(b.downloadDirectory, name)
	require.Eventually(b.t, func() bool {
		info, err := os.Stat(path)
		return err == nil && info.Size() > 0
	}, waitTimeout, 20*time.Millisecond)
	return path
}

func (b *browser) locateOnTimeline(fraction float64) (x, y float64) {
	_, err := fmt.Sscan(b.evaluateScript(`[document.querySelector(".timeline").getBoundingClientRect()].map(
		(box) => (box.x + box.width * %f) + " " + (box.y + 60))`, fraction), &x, &y)
	require.NoError(b.t, err)
	return x, y
}

func TestRecoverADroppedTable(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	expected := f.writeSegment(150)
	second := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(second))
	f.writeSegment(100)
	dropped := f.executeSQL("DROP TABLE orders")
	_, err := f.admin.SyncTenant(t.Context(), "shop")
	require.NoError(t, err)
	_, err = f.admin.VerifyTenant(t.Context(), "shop")
	require.NoError(t, err)

	b := openBrowser(t, f.consoleURL)
	b.typeText("#token", "incorrect"+kb.Enter)
	b.waitForText("[role=alert]", "not the admin token")
	b.saveScreenshots("login")
	b.signIn(f.Info.AdminToken)
	b.waitForText("#nodes", "node-3")
	b.pressSlash()
	b.runActions(chromedp.KeyEvent("sh"))
	b.waitForText("#matches", "shop")
	b.saveScreenshots("search")
	b.runActions(chromedp.KeyEvent(kb.ArrowDown + kb.Enter))
	b.waitForText(".timeline", fmt.Sprintf("%d commits", dropped.Txid))

	// The wall clock time of Tokyo is in the future in Berlin.
	b.runActions(chromedp.KeyEvent(second.UTC().Add(9 * time.Hour).Format(time.DateTime)))
	b.waitForText(".preview", "in the future")
	b.requireElementCount(".actions button:enabled", 0)
	b.runActions(chromedp.Focus(chromedp.CSS("#zone")), chromedp.KeyEvent("Asia/Tokyo"))
	b.waitForText(".preview", expected.Checksum.String())
	b.clickElement("#point")
	b.saveScreenshots("tenant")

	b.clickElement("#download")
	b.waitForText("#outcome", "Download started")
	downloaded, err := os.ReadFile(b.waitForDownload(fmt.Sprintf("shop-%d.db", expected.Txid)))
	require.NoError(t, err)
	require.Equal(t, expected.content, downloaded)

	b.clickElement("#fork")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", "already exists")
	b.clickElement("#fork")
	b.typeText("#answer", "shop-before"+kb.Enter)
	b.waitForText("#outcome", "Fork created")
	require.Equal(t, expected.content, f.exportTenant("shop-before").content)
	b.clickElement("#copy")
	b.waitForText("#copy", "Copied")
	receipt := b.evaluateScript("navigator.clipboard.readText()")
	require.Contains(t, receipt, "Checksum: "+expected.Checksum.String())
	require.Contains(t, receipt, expected.Timestamp.Format(time.RFC3339Nano))

	b.clickElement("#restore")
	b.waitForText("dialog", "discards 101 later commits")
	b.typeText("#answer", "sho"+kb.Enter)
	b.saveScreenshots("confirmation")
	b.runActions(chromedp.KeyEvent(kb.Escape), chromedp.WaitEnabled(chromedp.CSS("#restore")))
	require.Equal(t, dropped, f.exportTenant("shop"))
	b.clickElement("#restore")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", "Restored in place")
	require.Equal(t, expected.content, f.exportTenant("shop").content)
	b.saveScreenshots("receipt")

	b.runActions(chromedp.Reload())
	b.waitForText("#generations", "Restored in place")
	b.clickElement("#undo")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", dropped.Checksum.String())
	require.Equal(t, dropped.content, f.exportTenant("shop").content)

	b.typeText("#search", "shop")
	b.waitForText("#matches", "shop-before")
	b.requireElementCount("[role=option]", 2)
	b.clickElement("#sign-out")
	b.waitForText("h1", "Sign in")
	require.Equal(t, "401", b.evaluateScript(`fetch("api/v1/fleet").then((response) => response.status)`))
}

func TestTimelineSelectsAPointOfADeletedTenant(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	expected := f.writeSegment(5)
	_, err := f.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	time.Sleep(4 * time.Second)
	b := openBrowser(t, f.consoleURL+"#tenant=shop")
	b.signIn(f.Info.AdminToken)
	b.waitForText("main", "Deleted at")
	b.waitForText(".timeline", "6 commits")

	endX, y := b.locateOnTimeline(0.99)
	b.runActions(chromedp.MouseClickXY(endX, y))
	b.waitForText(".preview", expected.Checksum.String())
	readSelectedTime := func() time.Time {
		selected, err := time.Parse(time.DateTime+" -07:00", b.evaluateScript(`document.getElementById("point").value`))
		require.NoError(t, err)
		return selected
	}
	clicked := readSelectedTime()
	b.runActions(chromedp.KeyEvent(kb.ArrowLeft))
	require.Equal(t, time.Second, clicked.Sub(readSelectedTime()))
	b.clickElement("#previous-commit")
	b.waitForText(".preview dd", fmt.Sprint(expected.Txid-1))

	startX, _ := b.locateOnTimeline(0.6)
	b.runActions(chromedp.DragAndDropXY(startX, y, endX, y))
	b.waitForText(".timeline", "No restorable commits")
	b.runActions(chromedp.EmulateViewport(420, 800))
	b.saveScreenshots("narrow")
	require.Equal(t, "true", b.evaluateScript("document.documentElement.scrollWidth <= innerWidth"))

	b.evaluateScript(`location.hash = "tenant=absent"`)
	b.waitForText("[role=alert]", "No such tenant")
}

func TestPreviewOfAReplacedTenantIsRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	b := openBrowser(t, f.consoleURL+"#tenant=shop")
	b.signIn(f.Info.AdminToken)
	b.typeText("#point", "now")
	b.waitForText(".preview", f.exportTenant("shop").Checksum.String())
	b.clickElement("#restore")
	b.waitForText("dialog", "Restore shop in place?")

	_, err := f.admin.DeleteTenant(t.Context(), "shop")
	require.NoError(t, err)
	_, err = f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	require.NoError(t, err)
	f.executeSQL("CREATE TABLE first(value)")
	expected := f.executeSQL("CREATE TABLE second(value)")
	b.typeText("#answer", "shop"+kb.Enter)
	b.waitForText("#outcome", "another tenant")
	require.Equal(t, expected, f.exportTenant("shop"))
}

func TestLostRangeIsShownAndRefused(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	intact := f.writeSegment(80)
	f.writeSegment(60)
	status, err := f.admin.SnapshotTenant(t.Context(), "shop")
	require.NoError(t, err)
	store := clustertest.OpenStore(t, f.Info.Store)
	// A repair would write the segment again from its packs.
	var destroyedKeys []string
	for object, err := range store.List(t.Context(), "streams/"+status.Owner+"/1/packs/", "") {
		require.NoError(t, err)
		destroyedKeys = append(destroyedKeys, object.Key)
	}
	require.NotEmpty(t, destroyedKeys)
	f.writeSegment(80)
	// A new owner has no local log from which it could upload the segment again.
	for _, node := range f.Nodes {
		if node.ID != status.Owner {
			_, err = f.admin.MoveTenant(t.Context(), "shop", node.ID)
			require.NoError(t, err)
			break
		}
	}
	b := openBrowser(t, f.consoleURL+"#tenant=shop")
	b.signIn(f.Info.AdminToken)
	b.waitForText(".timeline", "221 commits")
	b.typeText("#point", "txid 100")
	b.waitForText(".preview dd", "100")

	for object, err := range store.List(t.Context(), status.ID.KeyPrefix(), "") {
		require.NoError(t, err)
		if firstTxid, _ := segment.ParseKey(object.Key); firstTxid == intact.Txid+1 {
			destroyedKeys = append(destroyedKeys, object.Key)
		}
	}
	for _, key := range destroyedKeys {
		require.NoError(t, f.Emulator.Damage(t.Context(), emulator.Damage{Key: store.BucketKey(key), Action: emulator.DamageDelete}))
	}
	b.clickElement("#download")
	b.waitForText("#outcome", "is missing")
	b.waitForText("main", "Part of the history is lost")
	b.requireElementCount(".timeline .lost:not([hidden])", 1)
	b.typeText("#point", "txid 101")
	b.waitForText(".preview", "This point is lost")
	b.requireElementCount(".actions button:enabled", 0)
	b.saveScreenshots("lost")
	b.clickElement("#earlier")
	b.waitForText(".preview", intact.Checksum.String())
	b.clickElement("#verify")
	b.waitForText("#outcome", "Verification found")

	b.clickElement(`nav a[href="#"]`)
	b.waitForText("main", "1 tenant with lost history")
	b.waitForText("[role=alert] a", "shop")
}
