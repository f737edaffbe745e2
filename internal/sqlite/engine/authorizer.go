package engine

import (
	"slices"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// maxSettingBytes bounds a value that a session stores, because no budget covers it.
const maxSettingBytes = 32

type pragmaPolicy int

const (
	pragmaRefused    pragmaPolicy = iota // every pragma that is not listed
	pragmaStateless                      // keeps no state in the connection
	pragmaSetting                        // a value can be repeated on another connection
	pragmaConnection                     // a value ties the connection to its session
	pragmaIgnored                        // a value is accepted and has no effect
	pragmaQueryOnly                      // a value is refused
)

var pragmaPolicies = indexPragmas(map[pragmaPolicy]string{
	pragmaStateless: `application_id collation_list compile_options database_list foreign_key_check foreign_key_list
		freelist_count function_list incremental_vacuum index_info index_list index_xinfo integrity_check module_list
		optimize page_count pragma_list quick_check shrink_memory table_info table_list table_xinfo user_version
		wal_checkpoint data_version`,
	pragmaSetting: `analysis_limit automatic_index cache_size case_sensitive_like cell_size_check count_changes
		foreign_keys full_column_names ignore_check_constraints legacy_alter_table query_only recursive_triggers
		reverse_unordered_selects secure_delete short_column_names trusted_schema`,
	pragmaConnection: `auto_vacuum cache_spill defer_foreign_keys encoding max_page_count`,
	pragmaIgnored: `busy_timeout checkpoint_fullfsync fullfsync journal_size_limit legacy_file_format mmap_size
		read_uncommitted synchronous temp_store threads wal_autocheckpoint`,
	pragmaQueryOnly: `hard_heap_limit journal_mode locking_mode page_size schema_version soft_heap_limit writable_schema`,
})

// cachedSchemaPragmas can answer from the connection's cached schema, for which SQLite takes no lock.
var cachedSchemaPragmas = strings.Fields(`auto_vacuum encoding foreign_key_check foreign_key_list
	index_info index_list index_xinfo table_info table_list table_xinfo`)

func indexPragmas(namesByPolicy map[pragmaPolicy]string) map[string]pragmaPolicy {
	policies := map[string]pragmaPolicy{}
	for policy, names := range namesByPolicy {
		for name := range strings.FieldsSeq(names) {
			policies[name] = policy
		}
	}
	return policies
}

// authorize is SQLite's authorizer. It refuses what would defeat capture or a
// limit, and records the properties of the statement being compiled.
func (c *connection) authorize(action sqlite3.AuthorizerActionCode, first, second, schema, _ string) sqlite3.AuthorizerReturnCode {
	statement := c.current
	if statement == nil {
		return sqlite3.AUTH_OK
	}
	c.recordCountedAction(action, first, second, schema)
	if len(c.math.tables) > 0 {
		statement.usesMathTable = statement.usesMathTable || c.math.isAccessedBy(action, first, second)
	}
	switch action {
	case sqlite3.AUTH_ATTACH:
		// Plain VACUUM attaches an anonymous temporary database.
		if statement.keyword != keywordVacuum {
			return c.deny("ATTACH is not allowed: a tenant is exactly one database")
		} else if first != "" {
			return c.deny("VACUUM INTO is not allowed: use export or fork to copy the database")
		}
	case sqlite3.AUTH_PRAGMA:
		return c.authorizePragma(schema, strings.ToLower(first), strings.ToLower(second))
	case sqlite3.AUTH_READ:
		c.hasSessionState = c.hasSessionState || isWord(first, "pragma_data_version") // as PRAGMA data_version
		statement.checksIntegrity = statement.checksIntegrity || isWord(first, "pragma_integrity_check") || isWord(first, "pragma_quick_check")
		statement.readsMain = statement.readsMain || schema == "main"
	case sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE, sqlite3.AUTH_DELETE:
		// A running statement compiles this write when it sets an option of an FTS5 table.
		if strings.HasSuffix(first, "_config") && statement.sqlite != nil && statement.sqlite.Busy() {
			c.files.main.hasChangedSearchOption = true
		}
		// Schema changes are reported as changes to the schema table.
		if schema == "temp" {
			statement.writesTemp = true
		} else {
			statement.writesMain = true
			statement.addWrittenTable(first)
		}
	default:
	}
	return sqlite3.AUTH_OK
}

func (c *connection) authorizePragma(schema, name, value string) sqlite3.AuthorizerReturnCode {
	policy := pragmaPolicies[name]
	c.current.readsMain = c.current.readsMain || schema != "temp" && slices.Contains(cachedSchemaPragmas, name)
	switch {
	case policy == pragmaRefused:
		return c.deny("PRAGMA %s is not supported", name)
	case name == "optimize" && c.current.keyword != keywordPragma:
		// It commits in the middle of a query, and a commit ends the statement's timeout.
		return c.deny("the function pragma_optimize is not allowed: use PRAGMA optimize")
	case name == "data_version" && c.current.keyword == keywordPragma:
		c.hasSessionState = true // its values are comparable only within one connection
	case name == "integrity_check" || name == "quick_check":
		c.current.checksIntegrity = true
	case value == "":
	case policy == pragmaSetting || policy == pragmaConnection:
		c.current.assignment = pragmaAssignment{schema: schema, name: name, value: value}
		if !c.current.isValidated {
			return sqlite3.AUTH_IGNORE
		}
	case policy == pragmaIgnored:
		return sqlite3.AUTH_IGNORE
	case policy == pragmaQueryOnly && !c.isCurrentValue(name, value):
		return c.deny("PRAGMA %s=%s is not allowed: the server manages this setting", name, value)
	}
	// SQLite passes an empty string and an absent value alike.
	if policy != pragmaStateless && c.current.hasEmptyString {
		return c.deny("PRAGMA %s has an empty value", name)
	}
	return sqlite3.AUTH_OK
}

// isCurrentValue reports whether setting the pragma name to value changes nothing.
func (c *connection) isCurrentValue(name, value string) bool {
	switch name {
	case "journal_mode":
		return value == reportedJournalMode
	case "locking_mode":
		return value == "normal"
	case "page_size":
		return value == strconv.Itoa(c.files.main.pageSize)
	case "writable_schema":
		return slices.Contains([]string{"0", "off", "false", "no"}, value)
	}
	return false
}

func (c *connection) deny(format string, arguments ...any) sqlite3.AuthorizerReturnCode {
	c.files.cause = newError(CodeAuth, format, arguments...)
	return sqlite3.AUTH_DENY
}
