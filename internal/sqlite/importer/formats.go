package importer

import (
	"encoding/hex"
	"regexp"
)

const sidecarRemedy = `; keep it beside its database, and import a copy made with "sqlite3 FILE '.backup COPY'"`

// knownFormats matches the start of an input in hexadecimal. The first match applies.
var knownFormats = []struct {
	signature   *regexp.Regexp
	description string
}{
	{regexp.MustCompile(`^1f8b`), "compressed with gzip; decompress it first"},
	{regexp.MustCompile(`^(28b52ffd|5.2a4d18)`), "compressed with zstd; decompress it first"},
	{regexp.MustCompile(`^(fd377a585a|5d0000)`), "compressed with xz or LZMA; decompress it first"},
	{regexp.MustCompile(`^425a683`), "compressed with bzip2; decompress it first"},
	{regexp.MustCompile(`^(04224d18|02214c18)`), "compressed with LZ4; decompress it first"},
	{regexp.MustCompile(`^(1f9d|4c5a4950|894c5a4f|ff060000)`),
		"compressed with compress, lzip, lzop or Snappy; decompress it first"},
	{regexp.MustCompile(`^504b0304`), "a compressed zip archive; extract it first"},
	{regexp.MustCompile(`^(377abcaf271c|526172211a07)`), "a compressed 7z or RAR archive; extract it first"},
	{regexp.MustCompile(`^.{514}7573746172`), "a tar archive; extract it first"},
	{regexp.MustCompile(`^377f068[23]`), "the -wal file of a database" + sidecarRemedy},
	{regexp.MustCompile(`^(18e22d00|002de218)`), "the -shm file of a database" + sidecarRemedy},
	{regexp.MustCompile(`^d9d505f920a163d7`), "the -journal file of a database" + sidecarRemedy},
	{regexp.MustCompile(`^4c545831`), "an LTX file; restore the database with Litestream or LiteFS first"},
	{regexp.MustCompile(`^5047444d50`), "a PostgreSQL dump; convert it to SQLite first"},
	{regexp.MustCompile(`^(fffe0000|0000feff)`), `UTF-32 text; convert it with "iconv -f UTF-32 -t UTF-8"`},
	{regexp.MustCompile(`^(fffe|feff)`), `UTF-16 text; convert it with "iconv -f UTF-16 -t UTF-8"`},
	// A script starts with at least two ASCII characters.
	{regexp.MustCompile(`^((0[9ad]|[2-7].)00){2}`), `UTF-16 text; convert it with "iconv -f UTF-16LE -t UTF-8"`},
	{regexp.MustCompile(`^(00(0[9ad]|[2-7].)){2}`), `UTF-16 text; convert it with "iconv -f UTF-16BE -t UTF-8"`},
}

// newUnknownFormatError explains an input that starts with prefix, and is neither a database nor SQL.
func newUnknownFormatError(prefix []byte) error {
	if len(prefix) == 0 {
		return newRefusal(`the input is empty; "bilberry tenant create" makes an empty tenant`)
	}
	encoded := hex.EncodeToString(prefix)
	for _, format := range knownFormats {
		if format.signature.MatchString(encoded) {
			return newRefusal("the input is %s", format.description)
		}
	}
	return newInvalidError("it has no SQLite header; " +
		"if it is encrypted (SQLCipher, SEE or libSQL), import a decrypted copy")
}
