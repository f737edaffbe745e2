package importer_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/importer"
	"bilberry.dev/bilberry/internal/testsupport/testenv"
)

func choose[Item any](random *rand.Rand, items ...Item) Item { return items[random.IntN(len(items))] }

func generateRows(random *rand.Rand) string {
	rows := make([]string, 3+random.IntN(150))
	for index := range rows {
		word := choose(random, "berry", "Bär", "it''s; END;", "-- /*", "two\n.lines", "a' || char(13, 10) || 'b", "日本語", "🫐")
		rows[index] = fmt.Sprintf("(%d, '%s %d', %v, x'%x')", index+1, word, random.IntN(50), random.Float64(),
			strings.Repeat("\x00\xff", choose(random, 0, 1, 30, 700)))
	}
	return "SELECT column1 id, column2 word, column3 number, column4 data FROM (VALUES " + strings.Join(rows, ",") + ")"
}

func generateScript(random *rand.Rand) (script string, features []feature) {
	script = fmt.Sprintf("PRAGMA page_size=%d; PRAGMA auto_vacuum=%d; PRAGMA encoding='%s';\n"+
		".filectrl reserve_bytes %d\n.filectrl chunk_size %d\nPRAGMA synchronous=OFF; PRAGMA user_version=7; VACUUM;\n"+
		"PRAGMA journal_mode=%s; CREATE TABLE first (a);\n",
		512<<random.IntN(8), random.IntN(3), choose(random, "UTF-8", "UTF-8", "UTF-16le", "UTF-16be"),
		choose(random, 0, 0, 12, 32), choose(random, 0, 0, 1<<20, 100_001), choose(random, "delete", "wal", "persist"))
	for _, name := range slices.Sorted(maps.Keys(supportedFeatures)) {
		if random.IntN(2) == 0 {
			features = append(features, supportedFeatures[name])
			script += strings.ReplaceAll(supportedFeatures[name].setup, "$rows", generateRows(random)) + "\n"
		}
	}
	return script, features
}

// generateInput returns the file at path, or its dump.
func generateInput(t *testing.T, random *rand.Rand, path string) (adminapi.ImportFormat, []byte) {
	if random.IntN(2) == 0 {
		return adminapi.FormatDatabase, readFile(t, path)
	}
	dump := runStock(t, path, choose(random, ".dump", ".dump --preserve-rowids"))
	if random.IntN(2) == 0 {
		dump = strings.Replace(strings.TrimSuffix(dump, "COMMIT;"), "BEGIN TRANSACTION;", "", 1)
	}
	dump = strings.ReplaceAll(dump, ");\n", choose(random, ");\n", ");\r\n", ");"))
	return adminapi.FormatDump, []byte(choose(random, "", "\ufeff", ".dbconfig defensive off\n") + dump)
}

func TestGeneratedInputsWorkAsInStockSQLite(t *testing.T) {
	for seed := range testenv.ReadUint(t, "BILBERRY_IMPORT_SEEDS", 60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			script, features := generateScript(random)
			source := writeFile(t, nil)
			runStock(t, source, script)
			format, input := generateInput(t, random, source)
			if format == adminapi.FormatDump {
				source = writeFile(t, makeStockFile(t, "PRAGMA synchronous=OFF;\n.dbconfig dqs_ddl on\n.dbconfig defensive off\n"+
					strings.TrimPrefix(string(input), "\ufeff")))
			}
			path, options := writeFile(t, input), testOptions
			if bytes.Contains(input, []byte("INSERT INTO notes VALUES")) { // The trigger of its FTS5 index names its omitted rowids.
				options.Overrides = []adminapi.ImportOverride{adminapi.AllowNewRowIDs}
			}
			if format == adminapi.FormatDatabase {
				options.Overrides = append(options.Overrides, selectWALOverrides(input)...)
			}
			report, err := importer.PrepareDatabase(t.Context(), path, format, options)
			require.NoError(t, err)
			fixture, session := openTenant(t, path)
			if format == adminapi.FormatDatabase {
				require.True(t, bytes.HasPrefix(input, fixture.ExportBytes(t)))
				require.NotContains(t, listCodes(report.Changes), "index_rebuilt")
				require.Equal(t, len(report.Changes) == 0, int64(len(input)) == report.SizeBytes)
			}
			for _, feature := range features {
				queryText(t, session, feature.write)
				expected := runStock(t, source, "PRAGMA foreign_keys=ON;"+feature.write+";"+feature.query+";")
				require.Equal(t, expected, queryText(t, session, feature.query), feature.query)
			}
			require.Equal(t, "ok", runStock(t, writeFile(t, fixture.ExportBytes(t)), "PRAGMA integrity_check;"))
			queryText(t, session, "VACUUM")
			require.Equal(t, "ok", queryText(t, session, "PRAGMA integrity_check"))
		})
	}
}

func TestUnsupportedFeaturesAreRefusedByName(t *testing.T) {
	for seed, cause := range slices.Sorted(maps.Keys(unsupportedFeatures)) {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			script, _ := generateScript(rand.New(rand.NewPCG(uint64(seed), 1)))
			file := makeStockFile(t, script+unsupportedFeatures[cause])
			_, _, err := prepareInput(t, adminapi.FormatDatabase, file, selectWALOverrides(file)...)
			requireRefusal(t, err, cause)
			if cause == "collation of_key" {
				return // Newer shells exit with an error instead of dumping that table.
			}
			dump := runStock(t, writeFile(t, file), ".dump")
			_, _, err = prepareInput(t, adminapi.FormatDump, []byte(dump))
			if strings.Contains(dump, "**** ERROR: ") && err != nil && !strings.Contains(err.Error(), cause) {
				cause = "omits data" // The shell could not read the table.
			}
			requireRefusal(t, err, cause)
		})
	}
}
