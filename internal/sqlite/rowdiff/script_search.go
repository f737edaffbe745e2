package rowdiff

import (
	"context"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/searchindex"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// planRebuilds returns the FTS5 tables that the script rebuilds from their external content.
// It refuses a script that would leave a search index other than the second state has it.
func (s *script) planRebuilds(ctx context.Context) (rebuilds []Object, _ error) {
	for _, object := range s.diff.states[fromSide].objects {
		if module := object.parseModule(); module != nil && !s.isSelected(object.Name) &&
			s.diff.states[toSide].findDefinition(object.Name) == "" && s.dependsOnWrittenTable(object, module) {
			return nil, s.newUnselectedIndexError(object)
		}
	}
	for _, object := range s.diff.states[toSide].objects {
		module := object.parseModule()
		if module == nil || !s.isSelected(object.Name) && !s.dependsOnWrittenTable(object, module) {
			continue
		}
		isExternal, isSelected := module.GetStorage() == sqlscript.ExternalText, s.isSelected(object.Name)
		isOpaque := module.GetStorage() == sqlscript.ContentlessText || module.HasFlag("locale")
		if isSelected && !isExternal && !isOpaque {
			continue
		}
		isChanged, err := s.hasChangedRows(ctx, func(table *Table) bool {
			return chain.FoldName(table.VirtualTable) == chain.FoldName(object.Name) && !strings.HasSuffix(chain.FoldName(table.Name), "_config")
		})
		switch {
		case err != nil:
			return nil, err
		case !isChanged:
			continue
		case isOpaque:
			return nil, newScriptError("FTS5 table %q has changed, and is contentless or has locales; select another table", object.Name)
		case !isSelected && (!isExternal || s.diff.states[fromSide].findDefinition(object.Name) != object.SQL):
			return nil, s.newUnselectedIndexError(object)
		}
		if err := s.checkContentIsSelected(ctx, object, module); err != nil {
			return nil, err
		}
		rebuilds = append(rebuilds, object)
	}
	return rebuilds, nil
}

func (s *script) newUnselectedIndexError(index Object) error {
	return newScriptError("the search index %q has changed with table %q, and would no longer match it; "+
		"select no table, or use a revert or restore-table", index.Name, s.diff.options.Table)
}

// isSelected reports whether the script has the changes of table.
func (s *script) isSelected(table string) bool {
	return s.diff.options.Table == "" || chain.FoldName(s.diff.options.Table) == chain.FoldName(table) || s.writtenTables[chain.FoldName(table)]
}

// dependsOnWrittenTable reports whether the script writes the content of a virtual table, or a table whose triggers name it.
func (s *script) dependsOnWrittenTable(virtual Object, module *sqlscript.VirtualTable) bool {
	return slices.ContainsFunc(s.listContentNames(module), func(name string) bool { return s.writtenTables[name] }) ||
		slices.ContainsFunc(slices.Concat(s.diff.states[fromSide].objects, s.diff.states[toSide].objects), func(object Object) bool {
			return object.Type == "trigger" && s.writtenTables[chain.FoldName(object.Table)] && sqlscript.HasName(object.SQL, virtual.Name)
		})
}

// listContentNames returns the folded names that the external content of module may read.
func (s *script) listContentNames(module *sqlscript.VirtualTable) []string {
	views := map[string]string{}
	for _, object := range s.diff.states[toSide].objects {
		if object.Type == "view" {
			views[chain.FoldName(object.Name)] = object.SQL
		}
	}
	content, _ := module.FindOption("content")
	return searchindex.ExpandViews([]string{content}, views)
}

// checkContentIsSelected refuses a rebuild from content that the script leaves as the first state has it.
func (s *script) checkContentIsSelected(ctx context.Context, virtual Object, module *sqlscript.VirtualTable) error {
	names := slices.DeleteFunc(s.listContentNames(module), s.isSelected)
	isChanged, err := s.hasChangedRows(ctx, func(table *Table) bool { return slices.Contains(names, chain.FoldName(table.Name)) })
	if err == nil && (isChanged || slices.ContainsFunc(s.diff.states[toSide].objects, func(object Object) bool {
		isSame := func(former Object) bool { return former.SQL == object.SQL }
		return slices.Contains(names, chain.FoldName(object.Name)) && !slices.ContainsFunc(s.diff.states[fromSide].objects, isSame)
	})) {
		return newScriptError("the content of FTS5 table %q has also changed outside table %q; select no table", virtual.Name, s.diff.options.Table)
	}
	return err
}

// hasChangedRows reports whether a table of the second state for which isIncluded is true differs, even if it is not selected.
func (s *script) hasChangedRows(ctx context.Context, isIncluded func(*Table) bool) (bool, error) {
	whole := s.diff
	if whole.options.Table != "" {
		whole = &Diff{options: whole.options, states: whole.states, dirty: whole.dirty, tables: pairTables(whole.states[fromSide], whole.states[toSide])}
	}
	for _, pair := range whole.tables {
		if pair.After == nil || !isIncluded(pair.After) {
			continue
		}
		if pair.After.keyError != nil {
			return false, pair.After.keyError
		}
		for _, err := range whole.ReadTableChanges(ctx, pair) {
			return true, err
		}
	}
	return false, nil
}

// checkRebuilds refuses the script unless each rebuild gives the index of the second state.
func (s *script) checkRebuilds(ctx context.Context) error {
	rebuilds, err := s.planRebuilds(ctx)
	if err != nil || len(rebuilds) == 0 {
		return err
	}
	session, err := s.diff.states[toSide].database.OpenScratchSession(ctx)
	if err != nil {
		return err
	}
	defer session.Close()
	if to, timeout := s.diff.states[toSide], s.diff.options.Engine.Limits.QueryTimeout; timeout > 0 {
		const bytesPerTimeout = 64 << 20 // One statement tokenizes all of an index's content.
		ctx = engine.WithQueryTimeout(ctx, timeout*time.Duration(1+int64(to.pageCount)*int64(to.header.PageSize)/bytesPerTimeout))
	}
	query := func(sql string, visit func([]engine.Value), arguments ...engine.Value) {
		if err == nil {
			_, err = session.Execute(ctx, &engine.Statement{SQL: sql, Arguments: arguments}, searchindex.RowVisitor(visit))
		}
	}
	for _, object := range rebuilds {
		if !searchindex.Open(query, object.Name, object.parseModule()).MatchesContent() && err == nil {
			return newScriptError("FTS5 table %q has changed, and does not index exactly the rows of its content, which a rebuild would; "+
				"select another table, or use a revert or restore-table", object.Name)
		}
	}
	return explainError(err)
}

func (s *script) writeRebuilds(ctx context.Context) error {
	rebuilds, err := s.planRebuilds(ctx)
	for _, object := range rebuilds {
		s.writeStatement("INSERT INTO ", QuoteIdentifier(object.Name), "(", QuoteIdentifier(object.Name), ") VALUES ('rebuild')")
	}
	return err
}

// defaultSearchOptions has the values that FTS5 uses for the options that its table _config lacks.
var defaultSearchOptions = map[string]string{
	"automerge": "4", "crisismerge": "16", "deletemerge": "10", "hashsize": "1048576", "insttoken": "0", "pgsz": "4050",
	"rank": "'bm25()'", "secure-delete": "0", "usermerge": "4",
}

// writeSearchOption writes a change of the table _config. SQL cannot remove an option, so it gets its default.
func (s *script) writeSearchOption(table *virtualTable, change *Change) error {
	name := string(change.Key[0].Bytes)
	value, hasDefault := defaultSearchOptions[chain.FoldName(name)]
	switch {
	case name == "version":
		return nil
	case change.After != nil:
		value = s.formatValue(change.After[1])
	case !hasDefault:
		return newScriptError("the option %.100q of FTS5 table %s has been removed; select another table", name, table.quotedName)
	}
	s.writeStatement("INSERT INTO ", table.quotedName, "(", table.quotedName, ", rank) VALUES (", s.formatValue(change.Key[0]), ", ", value, ")")
	return nil
}
