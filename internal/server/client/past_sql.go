package client

import (
	"fmt"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

// FormatDatabaseName returns what the SQL methods take as a tenant to read it at point. The zero point is the live one.
func FormatDatabaseName(tenant string, point chain.Point) string {
	switch {
	case point.Txid != nil:
		return fmt.Sprintf("%s@%d", tenant, *point.Txid)
	case point.Time != nil:
		return fmt.Sprintf("%s@%s", tenant, *point.Time)
	case point.Mark != "":
		return tenant + "@" + adminapi.MarkPrefix + point.Mark
	}
	return tenant
}
