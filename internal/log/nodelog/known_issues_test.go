package nodelog

import (
	"fmt"
	"math"
	"testing"
	"unsafe"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func TestIndexOfAFullLogFitsIntoMemory(t *testing.T) {
	// These are the default of max_log_bytes, and an eighth of a machine with 4 GiB.
	const maxLogBytes, maxIndexBytes = 8 << 30, 512 << 20
	log := openEpoch(t, t.TempDir(), 1)
	tenant := newTenantModel(t, log)
	for range 1000 {
		tenant.commit(t, 1, 24)
	}
	indexBytes := int64(len(tenant.log.extents)) * int64(unsafe.Sizeof(extent{}))
	var violation error
	if fullBytes := indexBytes * maxLogBytes / log.MeasureUsage(math.MaxInt64).CappedBytes; fullBytes > maxIndexBytes {
		violation = fmt.Errorf("the index has %d MiB when the usage reaches max_log_bytes", fullBytes>>20)
	}
	knownbug.ExpectFailure(t, "w404", `the index has \d{4} MiB`, violation)
}
