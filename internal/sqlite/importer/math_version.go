package importer

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func usesMathFunctions(c *connection) (bool, error) {
	definitions, err := c.queryRows(engine.MathDefinitionsQuery)
	return slices.ContainsFunc(definitions, func(row []string) bool { return engine.CallsMathFunction(row[1]) }), err
}

// recordMathVersion makes the tenant use the math functions with which its indexes were checked.
func recordMathVersion(file vfs.File, usesMath bool, options Options, report *adminapi.ImportReport) error {
	version := engine.RoundedMath
	if options.LacksNewFunctions {
		version = engine.LegacyMath
	} else if !usesMath {
		return nil
	}
	isChanged, err := engine.WriteMathVersion(file, version)
	if isChanged && report.Format == adminapi.FormatDatabase {
		report.Changes = append(report.Changes, newNote("math_version_recorded",
			"the suggested cache size in the header is changed, to record which math functions the indexes agree with"))
	}
	return err
}
