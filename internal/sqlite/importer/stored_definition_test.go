package importer_test

import (
	"testing"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestRefusalNamesACompileErrorInAStoredConstraint(t *testing.T) {
	content := makeStockFile(t, "CREATE TABLE t(name, flags CHECK (flags < 0x10000000000000000));")
	_, _, err := prepareInput(t, adminapi.FormatDatabase, content)
	requireRefusal(t, err, "hex literal too big")
}
