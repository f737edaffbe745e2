package lifecycle_test

import (
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// Only the lost pack states the position of the log's last record.
func TestRolledBackLogRepairsThePackOfItsLastRecord(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(0)
		f.refuseUploads("/segments/")
		f.insertRows(1)
		keys, image := f.listKeys(manifest.KindPack), f.owner.Disk.CaptureImage()
		f.insertRows(1)
		time.Sleep(5 * time.Second) // The index records both packs.
		release := f.owner.KeepDown()
		f.owner.Kill()
		f.owner.Disk.RestoreImage(image)
		f.damageObjects(emulator.DamageDelete, keys[len(keys)-1])
		release()
		f.waitUntilReady(f.owner)
		f.refuseUploads()
		time.Sleep(2 * config.Default().CompactionInterval)
		f.waitUntil(f.checkEveryTxid)
		f.requireRowCount(f.admin, 2)
	})
}
