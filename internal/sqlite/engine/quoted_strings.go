package engine

import (
	"errors"

	"github.com/ncruces/go-sqlite3"
)

// applyQuoteSetting precedes each statement. SQLite compiles its cached statements again after a change.
func (c *connection) applyQuoteSetting() error {
	getSetting := c.database.options.RefusesDoubleQuotedStrings
	if getSetting == nil || getSetting() == c.refusesDoubleQuotedStrings {
		return nil
	}
	c.refusesDoubleQuotedStrings = !c.refusesDoubleQuotedStrings
	_, definitionError := c.sqlite.Config(sqlite3.DBCONFIG_DQS_DDL, !c.refusesDoubleQuotedStrings)
	_, queryError := c.sqlite.Config(sqlite3.DBCONFIG_DQS_DML, !c.refusesDoubleQuotedStrings)
	return errors.Join(definitionError, queryError)
}
